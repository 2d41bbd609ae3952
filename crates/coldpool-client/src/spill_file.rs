//! Encrypted, authenticated storage of pages in an unlinked `O_DIRECT` file.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io;
use std::os::fd::RawFd;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use coldpool_linux::mapping::MappedArray;
use coldpool_linux::process::generate_random;
use coldpool_segment::{PAGE_SIZE, Page};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};

use crate::page_state::SpillLocation;

/// Limit on the pages of one write.
pub const SPILL_BATCH_PAGES: usize = 32;
/// RAM per slot: its authentication tag and its entry in the free list.
pub const SPILL_SLOT_OVERHEAD: usize = size_of::<Tag>() + size_of::<u32>();

#[derive(Debug, thiserror::Error)]
pub enum SpillError {
    #[error("spill file I/O failed: {0}")]
    Io(#[from] io::Error),
    #[error("the spilled page fails authentication")]
    Authentication,
    #[error("the spill file's space or nonces are exhausted")]
    Exhausted,
    #[error("direct I/O on descriptor {0} may write to pages without pinning them")]
    UnpinnedDirectIo(RawFd),
}

pub struct SpillFile {
    file: Arc<File>,
    /// Exists only in this process.
    key: LessSafeKey,
    capacity_bytes: usize,
    /// Incremented by each write, so that no (slot, generation) nonce repeats.
    generation: u32,
    /// Indexed by slot. Slots beyond its length are unused.
    tags: Vec<Tag>,
    free_slots: BinaryHeap<Reverse<u32>>,
    /// Page-aligned, as direct I/O requires.
    buffer: MappedArray<Page>,
}

impl SpillFile {
    pub fn new(file: Arc<File>) -> io::Result<Self> {
        let key =
            UnboundKey::new(&AES_256_GCM, &generate_random::<[u8; 32]>()?).expect("AES-256 takes 32 bytes");
        Ok(Self {
            file,
            key: LessSafeKey::new(key),
            capacity_bytes: 0,
            generation: 0,
            tags: Vec::new(),
            free_slots: BinaryHeap::new(),
            buffer: MappedArray::new(SPILL_BATCH_PAGES)?,
        })
    }

    pub fn get_capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Sets the size of the file's reserved part, but not below the slots in use. Returns the result.
    pub fn set_capacity_bytes(&mut self, capacity_bytes: usize) -> usize {
        self.capacity_bytes = capacity_bytes.max(self.tags.len() * PAGE_SIZE);
        self.capacity_bytes
    }

    pub fn get_slot_count(&self) -> usize {
        self.tags.len()
    }

    /// Stores `pages`, the content of the guest pages from `address` on, and returns their locations.
    pub fn write_pages(&mut self, address: usize, pages: &[Page]) -> Result<Vec<SpillLocation>, SpillError> {
        if self.tags.len() - self.free_slots.len() + pages.len() > self.capacity_bytes / PAGE_SIZE {
            return Err(SpillError::Exhausted);
        }
        self.generation = self.generation.checked_add(1).ok_or(SpillError::Exhausted)?;
        self.buffer[..pages.len()].copy_from_slice(pages);
        let locations: Vec<_> =
            (0..pages.len()).map(|index| self.encrypt_page(index, address + index * PAGE_SIZE)).collect();
        let mut ciphertext = &self.buffer[..];
        let result = locations.chunk_by(|first, second| first.slot + 1 == second.slot).try_for_each(|run| {
            let run_pages =
                ciphertext.split_off(..run.len()).expect("the buffer holds one page per location");
            self.file.write_all_at(run_pages.as_flattened(), get_offset(run[0]))
        });
        if result.is_err() {
            locations.iter().for_each(|location| self.free_slot(*location));
        }
        Ok(result.map(|()| locations)?)
    }

    /// Encrypts page `index` of the buffer for the lowest free slot.
    fn encrypt_page(&mut self, index: usize, address: usize) -> SpillLocation {
        let new_slot = u32::try_from(self.tags.len()).expect("the capacity is at most MAX_SPILL_SLOTS");
        let slot = self.free_slots.pop().map_or(new_slot, |Reverse(slot)| slot);
        let location = SpillLocation { slot, generation: self.generation };
        let tag = self
            .key
            .seal_in_place_separate_tag(
                build_nonce(location),
                Aad::from(address.to_le_bytes()),
                &mut self.buffer[index],
            )
            .expect("a page is within the length limit of AES-GCM");
        match self.tags.get_mut(slot as usize) {
            Some(stored_tag) => *stored_tag = tag,
            None => self.tags.push(tag),
        }
        location
    }

    pub fn read_page(&mut self, address: usize, location: SpillLocation) -> Result<&Page, SpillError> {
        read_slots(&self.file, location, &mut self.buffer[..1])?;
        decrypt_page(&self.key, self.tags[location.slot as usize], address, location, &mut self.buffer[0])?;
        Ok(&self.buffer[0])
    }

    /// For [`read_slots`], which needs no lock.
    pub fn get_file(&self) -> Arc<File> {
        self.file.clone()
    }

    /// Decrypts `page`, which was read from `location`. That must still be in use.
    pub fn decrypt_page(
        &self,
        address: usize,
        location: SpillLocation,
        page: &mut Page,
    ) -> Result<(), SpillError> {
        decrypt_page(&self.key, self.tags[location.slot as usize], address, location, page)
    }

    pub fn free_slot(&mut self, location: SpillLocation) {
        self.free_slots.push(Reverse(location.slot));
        if self.free_slots.len() == self.tags.len() {
            (self.tags, self.free_slots) = Default::default();
        }
    }
}

/// Reads the ciphertext of the slots from `first` on. `pages` must be page-aligned.
pub fn read_slots(file: &File, first: SpillLocation, pages: &mut [Page]) -> io::Result<()> {
    file.read_exact_at(pages.as_flattened_mut(), get_offset(first))
}

fn decrypt_page(
    key: &LessSafeKey,
    tag: Tag,
    address: usize,
    location: SpillLocation,
    page: &mut Page,
) -> Result<(), SpillError> {
    key.open_in_place_separate_tag(build_nonce(location), Aad::from(address.to_le_bytes()), tag, page, 0..)
        .map(drop)
        .map_err(|_| SpillError::Authentication)
}

fn get_offset(location: SpillLocation) -> u64 {
    u64::from(location.slot) * PAGE_SIZE as u64
}

fn build_nonce(location: SpillLocation) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..4].copy_from_slice(&location.slot.to_le_bytes());
    nonce[4..8].copy_from_slice(&location.generation.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}
