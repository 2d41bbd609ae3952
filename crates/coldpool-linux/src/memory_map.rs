//! Decides from `/proc/self/smaps` whether `UFFDIO_MOVE` can work on an address range.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::ops::Range;

use procfs_core::FromBufRead;
use procfs_core::process::{MMPermissions, MemoryMap, MemoryMaps, VmFlags};

/// The property of a mapping that rules out pooling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnsupportedMapping {
    #[error("part of the range is not mapped")]
    Unmapped,
    #[error("the mapping uses hugetlb pages")]
    Hugetlb,
    #[error("the mapping is shared memory")]
    Shared,
    #[error("the mapping is backed by a file")]
    FileBacked,
    #[error("the mapping's protection is not exactly PROT_READ | PROT_WRITE")]
    Protection,
    #[error("the mapping is locked in RAM")]
    Locked,
    #[error("KSM manages the mapping (MADV_MERGEABLE)")]
    Mergeable,
    #[error("another userfaultfd manages the mapping")]
    Userfaultfd,
}

/// Properties of a supported range.
#[derive(Clone, Copy, Debug)]
pub struct MappingProperties {
    /// The kernel would back the whole range with transparent huge pages.
    pub uses_huge_pages: bool,
    /// A forked child would inherit the whole range.
    pub is_inherited: bool,
}

pub struct MemoryMapFile(File);

impl MemoryMapFile {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        File::open("/proc/self/smaps").map(Self)
    }

    pub fn inspect_range(
        &mut self,
        addresses: Range<usize>,
    ) -> io::Result<Result<MappingProperties, UnsupportedMapping>> {
        let mut bytes = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut bytes)?;
        // Paths of mapped files need not be UTF-8.
        let maps = MemoryMaps::from_buf_read(String::from_utf8_lossy(&bytes).as_bytes())
            .map_err(io::Error::other)?;
        Ok(inspect_maps(&maps, addresses.start as u64..addresses.end as u64))
    }
}

fn inspect_maps(maps: &MemoryMaps, addresses: Range<u64>) -> Result<MappingProperties, UnsupportedMapping> {
    let mut properties = MappingProperties { uses_huge_pages: true, is_inherited: true };
    let mut next_address = addresses.start;
    for map in maps.iter().filter(|map| map.address.1 > addresses.start && map.address.0 < addresses.end) {
        if map.address.0 > next_address {
            break;
        }
        check_map(map)?;
        properties.uses_huge_pages &= map.extension.map.get("THPeligible") == Some(&1);
        properties.is_inherited &= !map.extension.vm_flags.contains(VmFlags::DC);
        next_address = map.address.1;
    }
    if next_address < addresses.end { Err(UnsupportedMapping::Unmapped) } else { Ok(properties) }
}

fn check_map(map: &MemoryMap) -> Result<(), UnsupportedMapping> {
    let flags = map.extension.vm_flags;
    let violations = [
        (flags.contains(VmFlags::HT), UnsupportedMapping::Hugetlb),
        (map.perms.contains(MMPermissions::SHARED), UnsupportedMapping::Shared),
        (map.inode != 0, UnsupportedMapping::FileBacked),
        (
            map.perms != MMPermissions::READ | MMPermissions::WRITE | MMPermissions::PRIVATE,
            UnsupportedMapping::Protection,
        ),
        (flags.contains(VmFlags::LO), UnsupportedMapping::Locked),
        (flags.contains(VmFlags::MG), UnsupportedMapping::Mergeable),
        (flags.intersects(VmFlags::UM | VmFlags::UW), UnsupportedMapping::Userfaultfd),
    ];
    violations.into_iter().find(|(is_violated, _)| *is_violated).map_or(Ok(()), |(_, reason)| Err(reason))
}
