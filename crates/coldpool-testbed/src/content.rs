//! Page content that can be reproduced on demand: synthetic pages from seeds, or a raw RAM dump.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{array, io};

use anyhow::{Context, ensure};
use coldpool_segment::{PAGE_SIZE, Page};
use rand::rngs::SmallRng;
use rand::{Rng, RngExt, SeedableRng};
use rustix::fs::{SeekFrom, seek};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::VmSpec;

/// Pages in a run of one class. Real memory has such locality, and blocks of several pages rely on it.
const CLASS_RUN_PAGES: usize = 16;

/// How a synthetic page relates to the page with the same index in other VMs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageClass {
    Zero,
    /// Compressible, and identical in all VMs with one `image_seed`, whatever its version.
    Shared,
    /// The shared page with a few words changed.
    Similar,
    /// Compressible and unique.
    Private,
    /// Incompressible and unique.
    Random,
    /// Unique, and zero apart from one word, so that a terabyte of such pages fits in a pool.
    Sparse,
}

impl PageClass {
    pub const ALL: [Self; 6] =
        [Self::Zero, Self::Shared, Self::Similar, Self::Private, Self::Random, Self::Sparse];
}

/// Relative weights of the page classes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ContentMix {
    pub zero: u32,
    pub shared: u32,
    pub similar: u32,
    pub private: u32,
    pub random: u32,
    pub sparse: u32,
}

impl Default for ContentMix {
    fn default() -> Self {
        Self { zero: 10, shared: 40, similar: 12, private: 35, random: 3, sparse: 0 }
    }
}

impl ContentMix {
    pub fn only(class: PageClass) -> Self {
        let [zero, shared, similar, private, random, sparse] =
            PageClass::ALL.map(|other| u32::from(other == class));
        Self { zero, shared, similar, private, random, sparse }
    }

    fn choose_class(&self, generator: &mut SmallRng) -> PageClass {
        let weights = [self.zero, self.shared, self.similar, self.private, self.random, self.sparse];
        let point = generator.random_range(0..weights.iter().sum::<u32>());
        let mut cumulative_weight = 0;
        let class_index = weights.iter().position(|weight| {
            cumulative_weight += weight;
            point < cumulative_weight
        });
        PageClass::ALL[class_index.expect("point is below the sum of the weights")]
    }
}

/// Generated content. Its ratios follow from `mix` and say nothing about real guests.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SyntheticContent {
    pub image_seed: u64,
    pub vm_seed: u64,
    pub mix: ContentMix,
}

impl SyntheticContent {
    pub fn new(vm_seed: u64) -> Self {
        Self { image_seed: 0, vm_seed, mix: ContentMix::default() }
    }

    pub(crate) fn get_class(&self, page_index: usize) -> PageClass {
        let run_index = (page_index / CLASS_RUN_PAGES) as u64;
        self.mix.choose_class(&mut create_generator([0, self.image_seed, run_index, 0]))
    }

    pub fn generate_page(&self, page_index: usize, class: PageClass, version: u32, page: &mut Page) {
        let shared_generator = &mut create_generator([1, self.image_seed, page_index as u64, 0]);
        let private_generator = &mut create_generator([2, self.vm_seed, page_index as u64, version.into()]);
        match class {
            PageClass::Zero => page.fill(0),
            PageClass::Shared => generate_records(shared_generator, page),
            PageClass::Similar => {
                generate_records(shared_generator, page);
                for record in page.as_chunks_mut::<512>().0 {
                    private_generator.fill_bytes(&mut record[..4]);
                }
            }
            PageClass::Private => generate_records(private_generator, page),
            PageClass::Random => private_generator.fill_bytes(page),
            PageClass::Sparse => {
                page.fill(0);
                private_generator.fill_bytes(&mut page[..8]);
            }
        }
    }
}

fn create_generator(key: [u64; 4]) -> SmallRng {
    SmallRng::seed_from_u64(XxHash3_64::oneshot(key.map(u64::to_le_bytes).as_flattened()))
}

/// Fills `page` with 64-byte records: a random key and seven words from a fixed dictionary.
fn generate_records(generator: &mut SmallRng, page: &mut Page) {
    static DICTIONARY: LazyLock<[[u8; 8]; 64]> = LazyLock::new(|| {
        let mut generator = SmallRng::seed_from_u64(0);
        array::from_fn(|_| array::from_fn(|_| generator.random_range(b'a'..=b'z')))
    });
    let dictionary = &*DICTIONARY;
    for record in page.as_chunks_mut::<8>().0.as_chunks_mut::<8>().0 {
        let choices = generator.next_u64().to_le_bytes();
        *record = choices.map(|choice| dictionary[usize::from(choice) % dictionary.len()]);
        record[0] = generator.next_u64().to_le_bytes();
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ContentSource {
    Synthetic(SyntheticContent),
    /// Raw guest RAM from `offset_bytes` on. Holes are pages that the guest never touched.
    Dump {
        path: PathBuf,
        offset_bytes: u64,
    },
}

impl ContentSource {
    pub fn get_dump_path(&self) -> Option<&Path> {
        match self {
            Self::Synthetic(_) => None,
            Self::Dump { path, .. } => Some(path),
        }
    }
}

/// Describes one VM for each `*.ram` file of `directory`, in name order.
pub fn load_dump_specs(directory: &Path) -> anyhow::Result<Vec<VmSpec>> {
    let mut dumps = Vec::new();
    for entry in fs::read_dir(directory).with_context(|| format!("cannot list {}", directory.display()))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "ram") {
            let size = usize::try_from(fs::metadata(&path)?.len())?;
            ensure!(
                size > 0 && size.is_multiple_of(PAGE_SIZE),
                "{} has {size} bytes, which is not a positive multiple of the page size",
                path.display()
            );
            dumps.push((path, size));
        }
    }
    ensure!(!dumps.is_empty(), "{} contains no *.ram file", directory.display());
    dumps.sort();
    let specs = dumps.into_iter().enumerate().map(|(index, (path, size))| {
        VmSpec::new(format!("guest-{index}"), size, ContentSource::Dump { path, offset_bytes: 0 })
    });
    Ok(specs.collect())
}

pub(crate) struct DumpFile {
    file: File,
    offset_bytes: u64,
}

impl DumpFile {
    pub fn open(path: &Path, offset_bytes: u64) -> io::Result<Self> {
        Ok(Self { file: File::open(path)?, offset_bytes })
    }

    fn get_offset(&self, page_index: usize) -> u64 {
        self.offset_bytes + (page_index * PAGE_SIZE) as u64
    }

    pub fn is_hole(&self, page_index: usize) -> io::Result<bool> {
        match seek(&self.file, SeekFrom::Data(self.get_offset(page_index))) {
            Ok(data_offset) => Ok(data_offset >= self.get_offset(page_index + 1)),
            Err(Errno::NXIO) => Ok(true),
            Err(errno) => Err(errno.into()),
        }
    }

    pub fn read_page(&self, page_index: usize, page: &mut Page) -> io::Result<()> {
        self.file.read_exact_at(page, self.get_offset(page_index))
    }
}
