//! A sealed segment that the service has open.

use std::io;

use coldpool_linux::memfd::{SealedFile, SealedMapping};
use coldpool_segment::{
    BlockEntry, DomainId, Fingerprint, Header, Page, PageIndex, PageReader, ReadError, SegmentId,
    SegmentSource, read_header,
};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

pub struct SegmentFile {
    pub file: SealedFile,
    pub header: Header,
    /// The index compares against these, so fingerprints exist once in RAM.
    fingerprints: SealedMapping,
}

impl SegmentFile {
    pub fn open(file: SealedFile, domain_id: DomainId) -> Result<Self, ReadError> {
        let header =
            read_header(file.get_file(), file.get_size(), SegmentId(file.get_inode_number()), domain_id)?;
        Ok(Self { fingerprints: file.map_tail(header.get_fingerprint_range().start)?, file, header })
    }

    pub fn get_id(&self) -> SegmentId {
        self.header.get_id()
    }

    /// One per page index.
    pub fn get_fingerprints(&self) -> &[Fingerprint] {
        <[Fingerprint]>::ref_from_bytes(&self.fingerprints).expect("the header was checked against the size")
    }

    /// Yields the pages that exist, with their fingerprints.
    pub fn iterate_pages(&self) -> impl Iterator<Item = (PageIndex, Fingerprint)> {
        let pages = (0..).map(PageIndex).zip(self.get_fingerprints().iter().copied());
        pages.filter(|(_, fingerprint)| *fingerprint != Fingerprint::UNUSED)
    }

    pub fn read_page<'a>(&self, reader: &'a mut PageReader, index: PageIndex) -> Result<&'a Page, ReadError> {
        reader.read_page(self.file.get_file(), &self.header, index)
    }

    pub fn read_block_table(&self) -> io::Result<Vec<BlockEntry>> {
        let mut entries = vec![BlockEntry::new_zeroed(); self.header.get_block_count()];
        self.file.get_file().read_bytes(self.header.get_entry_offset(0), entries.as_mut_bytes())?;
        Ok(entries)
    }

    /// Whether every page decodes to its fingerprint.
    pub fn is_intact(&self) -> bool {
        let mut reader = PageReader::default();
        self.iterate_pages().all(|(index, fingerprint)| {
            self.read_page(&mut reader, index).is_ok_and(|page| Fingerprint::compute(page) == fingerprint)
        })
    }
}
