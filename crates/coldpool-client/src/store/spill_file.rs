//! Encrypted, authenticated storage of pages in an unlinked `O_DIRECT` file. A slot of 4 KiB holds one raw page, or the
//! [records](super::packed_slot) of several.
//!
//! [`SpillFile`] is the table of slots, and belongs under the shard's lock. [`SpillWriter`] and [`SpillRead`]
//! do the encryption and the I/O, and need no lock.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Weak};

use coldpool_linux::mapping::{MappedArray, MappedBox};
use coldpool_linux::process::{generate_random, run_and_erase};
use coldpool_protocol::footprint::{SPILL_BATCH_PAGES, SPILL_SLOT_OVERHEAD};
use coldpool_segment::{PAGE_SIZE, Page};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, Tag, UnboundKey};

use super::packed_slot::{RecordOrigin, SlotPages};
use crate::page_state::SpillLocation;

/// A key encrypts at most 2 TiB, and is replaced long before the generation in its nonces wraps around.
const WRITES_PER_KEY: u32 = 1 << 24;

#[derive(Debug, thiserror::Error)]
pub enum SpillError {
    #[error("spill file I/O failed: {0}")]
    Io(#[from] io::Error),
    #[error("the spilled page fails authentication")]
    Authentication,
    #[error("the spilled record does not decode to the page's checksum")]
    Record,
}

/// Exists only in this process, for as long as the writer or a slot uses it.
type Key = Arc<MappedBox<LessSafeKey>>;

/// What many slots have in common.
struct Storage {
    key: Key,
    file: Arc<File>,
    /// Set if the slots are packed.
    origin: Option<Arc<RecordOrigin>>,
}

#[derive(Clone)]
struct Slot {
    storage: Arc<Storage>,
    tag: Tag,
}

const _: () = assert!(size_of::<Option<Slot>>() + size_of::<u8>() + size_of::<u32>() == SPILL_SLOT_OVERHEAD);

pub struct SpillFile {
    /// Takes all writes.
    file: Arc<File>,
    /// The prefix of `file` that has disk space.
    pub allocated_bytes: usize,
    /// A page stays in the file to which it was written, until it returns. Each file has its `allocated_bytes`.
    replaced_files: Vec<(Arc<File>, usize)>,
    /// That of the newest slot in `file`.
    storage: Weak<Storage>,
    /// The last entry is in use.
    slots: Vec<Option<Slot>>,
    /// For each of `slots`, the number of pages that it holds.
    page_counts: Vec<u8>,
    /// The unused indexes of `slots`, and possibly some beyond its length.
    free_slots: BinaryHeap<Reverse<u32>>,
    used_count: usize,
    /// The pages in packed slots.
    record_count: usize,
}

impl SpillFile {
    pub fn new(file: File) -> Self {
        Self {
            file: Arc::new(file),
            allocated_bytes: 0,
            replaced_files: Vec::new(),
            storage: Weak::new(),
            slots: Vec::new(),
            page_counts: Vec::new(),
            free_slots: BinaryHeap::new(),
            used_count: 0,
            record_count: 0,
        }
    }

    pub fn replace_file(&mut self, file: Arc<File>, allocated_bytes: usize) {
        self.replaced_files.retain(|(other, _)| !Arc::ptr_eq(other, &file));
        self.replaced_files.push((std::mem::replace(&mut self.file, file), self.allocated_bytes));
        (self.allocated_bytes, self.storage) = (allocated_bytes, Weak::new());
    }

    /// One of them can take the writes again, because a slot's offset is the same in every file.
    pub fn get_replaced_files(&self) -> &[(Arc<File>, usize)] {
        &self.replaced_files
    }

    /// Returns the replaced files that no slot and no read uses. Closing them waits for their disks.
    pub fn take_unused_files(&mut self) -> Vec<Arc<File>> {
        self.replaced_files
            .extract_if(.., |(file, _)| Arc::strong_count(file) == 1)
            .map(|(file, _)| file)
            .collect()
    }

    pub fn get_file(&self) -> Arc<File> {
        self.file.clone()
    }

    /// The file must not be truncated below this many slots.
    pub fn get_slot_count(&self) -> usize {
        self.slots.len()
    }

    pub fn get_used_count(&self) -> usize {
        self.used_count
    }

    pub fn get_record_count(&self) -> usize {
        self.record_count
    }

    /// Takes the lowest free slot, so that the file can shrink again.
    fn allocate_slot(&mut self, key: &Key, origin: Option<&Arc<RecordOrigin>>, page_count: u8) -> u32 {
        let is_equal = |storage: &Arc<Storage>| {
            Arc::ptr_eq(&storage.key, key)
                && storage.origin.as_ref().map(Arc::as_ptr) == origin.map(Arc::as_ptr)
        };
        let create_storage =
            || Arc::new(Storage { key: key.clone(), file: self.file.clone(), origin: origin.cloned() });
        let storage = self.storage.upgrade().filter(is_equal).unwrap_or_else(create_storage);
        self.storage = Arc::downgrade(&storage);
        let slot = Some(Slot { storage, tag: [0; MAX_TAG_LEN].into() });
        self.used_count += 1;
        if let Some(Reverse(index)) = self.free_slots.pop()
            && let Some(entry) = self.slots.get_mut(index as usize)
        {
            (*entry, self.page_counts[index as usize]) = (slot, page_count);
            return index;
        }
        self.free_slots.clear();
        self.slots.push(slot);
        self.page_counts.push(page_count);
        u32::try_from(self.slots.len() - 1).expect("the reservation has at most MAX_SPILL_SLOTS")
    }

    /// Takes one page out of the slot, which becomes free with its last.
    pub fn free_slot(&mut self, location: SpillLocation) {
        let index = location.slot as usize;
        self.record_count -= usize::from(location.is_packed);
        self.page_counts[index] -= 1;
        if self.page_counts[index] > 0 {
            return;
        }
        self.slots[index] = None;
        self.free_slots.push(Reverse(location.slot));
        self.used_count -= 1;
        while self.slots.pop_if(|slot| slot.is_none()).is_some() {}
        let slot_count = self.slots.len();
        self.page_counts.truncate(slot_count);
        if slot_count < self.slots.capacity().div_ceil(4) {
            self.free_slots.retain(|Reverse(index)| (*index as usize) < slot_count);
            self.free_slots.shrink_to_fit();
            self.slots.shrink_to_fit();
            self.page_counts.shrink_to_fit();
        }
    }

    /// `location` must hold the guest page at `address`.
    pub fn plan_read(&self, address: usize, location: SpillLocation) -> SpillRead {
        let slot = self.slots[location.slot as usize].clone().expect("the slot of a spilled page is in use");
        SpillRead { address, location, slot }
    }
}

/// All that is needed to read one page. If its slot is reused meanwhile, authentication fails.
pub struct SpillRead {
    address: usize,
    location: SpillLocation,
    slot: Slot,
}

impl SpillRead {
    pub fn get_slot(&self) -> usize {
        self.location.slot as usize
    }

    /// Returns `None` unless the slot is packed.
    pub fn get_origin(&self) -> Option<&RecordOrigin> {
        self.slot.storage.origin.as_deref()
    }

    pub fn get_file(&self) -> &Arc<File> {
        &self.slot.storage.file
    }

    /// Reads the ciphertext of this slot and the following ones. `pages` must be page-aligned.
    pub fn read_slots(&self, pages: &mut [Page]) -> io::Result<()> {
        read_slots(&self.slot.storage.file, self.location, pages)
    }

    /// Reads and decrypts the slot. `page` must be page-aligned.
    pub fn read_page(&self, page: &mut Page) -> Result<(), SpillError> {
        self.read_slots(std::slice::from_mut(page))?;
        self.decrypt_page(page)
    }

    /// Decrypts `page`, which [`Self::read_slots`] has read.
    pub fn decrypt_page(&self, page: &mut Page) -> Result<(), SpillError> {
        let (nonce, address) =
            (build_nonce(self.location), build_associated_data(self.address, self.location));
        let result =
            self.slot.storage.key.open_in_place_separate_tag(nonce, address, self.slot.tag, page, 0..);
        result.map(drop).map_err(|_| SpillError::Authentication)
    }
}

fn read_slots(file: &File, first: SpillLocation, pages: &mut [Page]) -> io::Result<()> {
    file.read_exact_at(pages.as_flattened_mut(), get_offset(first))
}

/// Collects a batch of pages, and writes it.
pub struct SpillWriter {
    key: Key,
    /// Incremented by each batch, so that no (slot, generation) nonce repeats under one key.
    generation: u32,
    /// Page-aligned, as direct I/O requires.
    buffer: MappedArray<Page>,
    /// The guest address, location and authentication tag of each slot in `buffer`.
    pages: Vec<(usize, SpillLocation, Tag)>,
}

impl SpillWriter {
    pub fn new() -> io::Result<Self> {
        let buffer = MappedArray::new(SPILL_BATCH_PAGES)?;
        Ok(Self { key: generate_key()?, generation: 0, buffer, pages: Vec::with_capacity(SPILL_BATCH_PAGES) })
    }

    /// The limit on the slots of a batch.
    pub fn get_capacity(&self) -> usize {
        self.buffer.len()
    }

    /// Calls `write_batches` with room for `slot_count` slots per batch, if that can be mapped.
    pub fn run_with_larger_buffer<T>(
        &mut self,
        slot_count: usize,
        write_batches: impl FnOnce(&mut Self) -> T,
    ) -> T {
        let Ok(buffer) = MappedArray::new(slot_count) else { return write_batches(self) };
        let original = std::mem::replace(&mut self.buffer, buffer);
        let result = write_batches(self);
        (self.buffer, self.pages) = (original, Vec::with_capacity(SPILL_BATCH_PAGES));
        result
    }

    pub fn begin_batch(&mut self) -> io::Result<()> {
        let generation = self.generation.wrapping_add(1);
        if generation.is_multiple_of(WRITES_PER_KEY) {
            self.key = generate_key()?;
        }
        self.generation = generation;
        Ok(())
    }

    /// Copies `page`, the content of the guest page at `address`, into the batch, and allocates its slot.
    pub fn add_page(&mut self, spill_file: &mut SpillFile, address: usize, page: &Page) {
        self.add_content(spill_file, &[address], None, page);
    }

    /// Like [`Self::add_page`], for a slot of a packer with records of `origin`. Each of its pages has the slot's location.
    pub fn add_slot(
        &mut self,
        spill_file: &mut SpillFile,
        pages: &SlotPages,
        origin: &Arc<RecordOrigin>,
        content: &Page,
    ) {
        self.add_content(spill_file, &pages.addresses, pages.is_packed().then_some(origin), content);
    }

    fn add_content(
        &mut self,
        spill_file: &mut SpillFile,
        addresses: &[usize],
        origin: Option<&Arc<RecordOrigin>>,
        content: &Page,
    ) {
        let page_count = u8::try_from(addresses.len()).expect("a slot has at most 255 pages");
        let (slot, is_packed) = (spill_file.allocate_slot(&self.key, origin, page_count), origin.is_some());
        spill_file.record_count += if is_packed { addresses.len() } else { 0 };
        self.buffer[self.pages.len()] = *content;
        let location = SpillLocation { slot, generation: self.generation, is_packed };
        self.pages.push((addresses[0], location, [0; MAX_TAG_LEN].into()));
    }

    pub fn write_batch(&mut self, file: &File) -> io::Result<()> {
        self.write_batch_with(|bytes, offset| file.write_all_at(bytes, offset))
    }

    /// Encrypts the batch, and calls `write_run` with the bytes and the offset of each run of slots.
    pub fn write_batch_with(&mut self, write_run: impl Fn(&[u8], u64) -> io::Result<()>) -> io::Result<()> {
        run_and_erase(|| {
            for ((address, location, tag), page) in self.pages.iter_mut().zip(self.buffer.iter_mut()) {
                *tag = self
                    .key
                    .seal_in_place_separate_tag(
                        build_nonce(*location),
                        build_associated_data(*address, *location),
                        page,
                    )
                    .expect("a page is within the length limit of AES-GCM");
            }
        });
        let mut ciphertext = &self.buffer[..];
        self.pages.chunk_by(|first, second| first.1.slot + 1 == second.1.slot).try_for_each(|run| {
            let run_pages =
                ciphertext.split_off(..run.len()).expect("the buffer holds one page per location");
            write_run(run_pages.as_flattened(), get_offset(run[0].1))
        })
    }

    /// Returns the first address and the location of each slot of the batch. The caller frees the pages that it does not use.
    pub fn finish_batch(&mut self, spill_file: &mut SpillFile) -> Vec<(usize, SpillLocation)> {
        let store_tag = |(address, location, tag): (usize, SpillLocation, Tag)| {
            spill_file.slots[location.slot as usize].as_mut().expect("the batch allocated the slot").tag =
                tag;
            (address, location)
        };
        self.pages.drain(..).map(store_tag).collect()
    }

    /// Tests the disk with a write at `offset`, where no slot is in use.
    pub fn write_test_page(&mut self, file: &File, offset: u64) -> io::Result<()> {
        self.buffer[0].fill(0);
        file.write_all_at(&self.buffer[0], offset)
    }
}

fn generate_key() -> io::Result<Key> {
    let create_key = || {
        let key = UnboundKey::new(&AES_256_GCM, &generate_random::<[u8; 32]>()?);
        Ok(LessSafeKey::new(key.expect("AES-256 takes 32 bytes")))
    };
    MappedBox::new(create_key).map(Arc::new)
}

fn get_offset(location: SpillLocation) -> u64 {
    u64::from(location.slot) * PAGE_SIZE as u64
}

/// Ties a raw page to its address, which is a multiple of the page size. A packed slot has its addresses inside.
fn build_associated_data(address: usize, location: SpillLocation) -> Aad<[u8; 8]> {
    Aad::from(if location.is_packed { usize::MAX } else { address }.to_le_bytes())
}

fn build_nonce(location: SpillLocation) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[..4].copy_from_slice(&location.slot.to_le_bytes());
    nonce[4..8].copy_from_slice(&location.generation.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use coldpool_linux::memfd::create_memfd;

    use super::*;

    fn write_page(writer: &mut SpillWriter, spill_file: &mut SpillFile, byte: u8) -> SpillLocation {
        writer.begin_batch().unwrap();
        writer.add_page(spill_file, 0, &[byte; PAGE_SIZE]);
        writer.write_batch(&spill_file.get_file()).unwrap();
        writer.finish_batch(spill_file)[0].1
    }

    #[test]
    fn generation_wraps_around_under_a_new_key_and_old_pages_stay_readable() {
        let mut spill_file = SpillFile::new(create_memfd("spill").unwrap());
        let mut writer = SpillWriter::new().unwrap();
        let first_location = write_page(&mut writer, &mut spill_file, 1);
        let mut ciphertexts = [[0; PAGE_SIZE]; 2];
        read_slots(&spill_file.file, first_location, &mut ciphertexts[..1]).unwrap();

        writer.generation = u32::MAX - 1;
        let kept_locations = [2, 3].map(|byte| write_page(&mut writer, &mut spill_file, byte));
        spill_file.free_slot(first_location);
        assert_eq!(write_page(&mut writer, &mut spill_file, 1), first_location);
        read_slots(&spill_file.file, first_location, &mut ciphertexts[1..]).unwrap();
        assert!(ciphertexts[0] != ciphertexts[1], "a nonce was repeated under one key");

        for (location, byte) in [first_location].into_iter().chain(kept_locations).zip(1..) {
            let mut page = [0; PAGE_SIZE];
            spill_file.plan_read(0, location).read_page(&mut page).unwrap();
            assert!(page == [byte; PAGE_SIZE]);
        }
    }

    #[test]
    fn freed_slots_at_the_end_are_released_and_others_are_reused_first() {
        let mut spill_file = SpillFile::new(create_memfd("spill").unwrap());
        let mut writer = SpillWriter::new().unwrap();
        let locations: Vec<_> = (0..8).map(|_| write_page(&mut writer, &mut spill_file, 1)).collect();
        [2, 6, 7].into_iter().for_each(|index| spill_file.free_slot(locations[index]));
        assert_eq!((spill_file.get_slot_count(), spill_file.get_used_count()), (6, 5));
        assert_eq!([(); 4].map(|()| write_page(&mut writer, &mut spill_file, 1).slot), [2, 6, 7, 8]);
    }
}
