//! A sealed segment that the service has open.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use coldpool_linux::memfd::{SealedFile, SealedMapping};
use coldpool_linux::shared_buffer::get_fixed_size;
use coldpool_segment::{
    Base, BaseId, DomainId, Fingerprint, Header, PAGE_SIZE, Page, PageIndex, PageReader, ReadError,
    SegmentId, SegmentSource, read_base_ids, read_base_savings, read_header,
};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

use super::processes::is_privileged;
use crate::core::{SegmentInfo, iterate_pages};

enum FingerprintTable {
    /// The index compares against these, so fingerprints exist once in RAM.
    Mapped(SealedMapping),
    Copied(Vec<Fingerprint>),
}

pub struct SegmentFile {
    pub file: SealedFile,
    pub header: Header,
    pub base_ids: Vec<BaseId>,
    base_savings: Vec<usize>,
    /// It exceeds the size if the file has huge pages.
    allocated_bytes: usize,
    fingerprints: FingerprintTable,
}

impl AsRef<[Fingerprint]> for SegmentFile {
    fn as_ref(&self) -> &[Fingerprint] {
        match &self.fingerprints {
            FingerprintTable::Mapped(bytes) => {
                <[Fingerprint]>::ref_from_bytes(bytes).expect("the header was checked against the size")
            }
            FingerprintTable::Copied(fingerprints) => fingerprints,
        }
    }
}

/// A segment together with the bases that may be needed to read it.
pub struct SegmentView<'a> {
    pub segment: &'a SegmentFile,
    pub bases: &'a [Arc<Base>],
}

impl SegmentSource for SegmentView<'_> {
    fn read_bytes(&self, offset: usize, buffer: &mut [u8]) -> io::Result<()> {
        self.segment.file.read_bytes(offset, buffer)
    }

    fn find_base(&self, id: BaseId) -> Option<&Base> {
        self.bases.iter().map(Arc::as_ref).find(|base| base.get_id() == id)
    }

    fn get_base_id(&self, _: &Header, position: usize) -> Option<BaseId> {
        self.segment.base_ids.get(position).copied()
    }
}

impl SegmentView<'_> {
    pub fn read_page<'a>(&self, reader: &'a mut PageReader, index: PageIndex) -> Result<&'a Page, ReadError> {
        reader.read_page(self, &self.segment.header, index)
    }

    /// Whether a new holder would read the header and the list of bases that the service has.
    fn has_intact_header(&self) -> bool {
        let (SegmentFile { header, base_ids, .. }, mut stored_header) = (self.segment, Header::new_zeroed());
        self.read_bytes(0, stored_header.as_mut_bytes()).is_ok()
            && stored_header.as_bytes() == header.as_bytes()
            && read_base_ids(self, header).is_ok_and(|ids| ids == *base_ids)
    }

    /// Whether the header is intact and every page decodes to its fingerprint, as far as the bases are there.
    pub fn is_intact(&self) -> bool {
        let mut reader = PageReader::default();
        self.has_intact_header()
            && self.segment.iterate_pages().all(|(index, fingerprint)| {
                match self.read_page(&mut reader, index) {
                    Ok(page) => Fingerprint::compute(page) == fingerprint,
                    Err(error) => matches!(error, ReadError::MissingBase(_)),
                }
            })
    }
}

/// Refuses the file of an unprivileged other user, which no service has made.
pub fn check_file_owner(file: &SealedFile) -> io::Result<()> {
    match is_privileged(file.get_file().metadata()?.uid()) {
        true => Ok(()),
        false => Err(io::Error::other("the file belongs to another user")),
    }
}

/// Returns the RAM that `file` occupies. Mapping a sparse one would allocate, so that is refused.
pub fn measure_file(file: &SealedFile) -> io::Result<usize> {
    let allocated_bytes =
        usize::try_from(file.get_file().metadata()?.blocks() * 512).map_err(io::Error::other)?;
    if allocated_bytes < file.get_size() {
        return Err(io::Error::other("the file is sparse"));
    }
    Ok(allocated_bytes)
}

/// Returns a new description of `file`, or a duplicate if the service may not open it: only its maker and root can.
pub fn reopen_file(file: &SealedFile) -> io::Result<OwnedFd> {
    file.reopen().or_else(|error| match error.kind() {
        io::ErrorKind::PermissionDenied => Ok(file.get_file().try_clone()?.into()),
        _ => Err(error),
    })
}

impl SegmentFile {
    pub fn open(file: SealedFile, identity: DomainId) -> io::Result<Self> {
        Self::open_with(file, identity, |file, range| {
            // A page with a memory error fails a read, but would look like unused pages through the mapping.
            let mut offsets = range.clone().step_by(PAGE_SIZE).chain(range.clone().last());
            offsets.try_for_each(|offset| file.read_bytes(offset, &mut [0]))?;
            file.map_tail(range.start).map(FingerprintTable::Mapped)
        })
    }

    /// Copies the fingerprints, because the end of a mapping interrupts every core that runs a worker.
    pub fn open_briefly(file: SealedFile, identity: DomainId) -> io::Result<Self> {
        Self::open_with(file, identity, |file, range| {
            let mut fingerprints = vec![Fingerprint::UNUSED; range.len() / size_of::<Fingerprint>()];
            file.read_bytes(range.start, fingerprints.as_mut_bytes())?;
            Ok(FingerprintTable::Copied(fingerprints))
        })
    }

    fn open_with(
        file: SealedFile,
        identity: DomainId,
        load_fingerprints: impl FnOnce(&SealedFile, Range<usize>) -> io::Result<FingerprintTable>,
    ) -> io::Result<Self> {
        let id = SegmentId(file.get_inode_number());
        let header = read_header(file.get_file(), file.get_size(), id, identity).map_err(io::Error::other)?;
        let allocated_bytes = measure_file(&file)?;
        Ok(Self {
            base_ids: read_base_ids(&file, &header)?,
            base_savings: read_base_savings(&file, &header)?,
            fingerprints: load_fingerprints(&file, header.get_fingerprint_range())?,
            file,
            header,
            allocated_bytes,
        })
    }

    /// Opens a description of its own for a client's `descriptor`, whose flags and locks are thus not kept.
    pub fn reopen(descriptor: &OwnedFd) -> Option<SealedFile> {
        // Closing even a duplicate of any other kind of file can block.
        let duplicate = get_fixed_size(descriptor).and_then(|_| descriptor.try_clone().ok())?;
        SealedFile::verify(reopen_file(&SealedFile::verify(duplicate).ok()?).ok()?).ok()
    }

    pub fn describe(self: &Arc<Self>) -> SegmentInfo {
        SegmentInfo {
            id: self.header.get_id(),
            size: self.allocated_bytes,
            encodings: self.header.get_encodings(),
            is_recompressed: self.header.is_recompressed(),
            fingerprints: self.clone(),
            base_ids: self.base_ids.clone(),
            base_savings: self.base_savings.clone(),
        }
    }

    /// Yields the pages that exist, with their fingerprints.
    pub fn iterate_pages(&self) -> impl Iterator<Item = (PageIndex, Fingerprint)> {
        iterate_pages(self.as_ref())
    }
}
