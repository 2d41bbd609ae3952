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
    #[error("the mapping has a protection key")]
    ProtectionKey,
}

/// Properties of a supported range.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MappingProperties {
    /// The kernel would back the whole range with transparent huge pages.
    pub uses_huge_pages: bool,
    /// A forked child would inherit the whole range.
    pub is_inherited: bool,
}

pub type Inspection = Result<MappingProperties, UnsupportedMapping>;

pub struct MemoryMapFile(File);

impl MemoryMapFile {
    /// The descriptor stays usable after `chroot` and a change of uid.
    pub fn open() -> io::Result<Self> {
        File::open("/proc/self/smaps").map(Self)
    }

    pub fn inspect_range(&mut self, addresses: Range<usize>) -> io::Result<Inspection> {
        let mut properties = MappingProperties { uses_huge_pages: true, is_inherited: true };
        for (_, inspection) in inspect_maps(&self.read_maps()?, &addresses) {
            let Ok(other) = inspection else { return Ok(inspection) };
            properties.uses_huge_pages &= other.uses_huge_pages;
            properties.is_inherited &= other.is_inherited;
        }
        Ok(Ok(properties))
    }

    /// Returns the end of the longest prefix of `addresses` that has one result, and that result.
    pub fn inspect_prefix(&mut self, addresses: Range<usize>) -> io::Result<(usize, Inspection)> {
        let parts = inspect_maps(&self.read_maps()?, &addresses);
        let prefix = parts.chunk_by(|first, second| first.1 == second.1).next().and_then(<[_]>::last);
        Ok(prefix.copied().unwrap_or((addresses.end, Err(UnsupportedMapping::Unmapped))))
    }

    /// Like [`MappingProperties::uses_huge_pages`], also for a range that is registered.
    pub fn is_huge_page_eligible(&mut self, addresses: Range<usize>) -> io::Result<bool> {
        Ok(iterate_overlapping(&self.read_maps()?, &addresses).all(|map| get_properties(map).uses_huge_pages))
    }

    /// Returns the mappings whose properties satisfy `is_selected`.
    pub fn list_mappings(
        &mut self,
        is_selected: fn(MappingProperties) -> bool,
    ) -> io::Result<Vec<Range<u64>>> {
        let maps = self.read_maps()?.into_iter().filter(|map| is_selected(get_properties(map)));
        Ok(maps.map(|map| map.address.0..map.address.1).collect())
    }

    fn read_maps(&mut self) -> io::Result<MemoryMaps> {
        let mut bytes = Vec::new();
        self.0.rewind()?;
        self.0.read_to_end(&mut bytes)?;
        // Paths of mapped files need not be UTF-8.
        MemoryMaps::from_buf_read(String::from_utf8_lossy(&bytes).as_bytes()).map_err(io::Error::other)
    }
}

fn iterate_overlapping<'a>(
    maps: &'a MemoryMaps,
    addresses: &Range<usize>,
) -> impl Iterator<Item = &'a MemoryMap> {
    maps.iter().filter(|map| map.address.1 > addresses.start as u64 && map.address.0 < addresses.end as u64)
}

/// Divides `addresses` into mappings and gaps, and returns the end of each with its result.
#[expect(clippy::cast_possible_truncation, reason = "the kernel lists addresses of this process")]
fn inspect_maps(maps: &MemoryMaps, addresses: &Range<usize>) -> Vec<(usize, Inspection)> {
    let (mut parts, mut next_address) = (Vec::new(), addresses.start);
    for map in iterate_overlapping(maps, addresses) {
        if map.address.0 as usize > next_address {
            parts.push((map.address.0 as usize, Err(UnsupportedMapping::Unmapped)));
        }
        next_address = addresses.end.min(map.address.1 as usize);
        parts.push((next_address, check_map(map).map(|()| get_properties(map))));
    }
    parts
        .extend((next_address < addresses.end).then_some((addresses.end, Err(UnsupportedMapping::Unmapped))));
    parts
}

fn get_properties(map: &MemoryMap) -> MappingProperties {
    MappingProperties {
        uses_huge_pages: map.extension.map.get("THPeligible") == Some(&1),
        is_inherited: !map.extension.vm_flags.contains(VmFlags::DC),
    }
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
        (
            map.extension.map.get("ProtectionKey").is_some_and(|key| *key != 0),
            UnsupportedMapping::ProtectionKey,
        ),
        (flags.contains(VmFlags::LO), UnsupportedMapping::Locked),
        (flags.contains(VmFlags::MG), UnsupportedMapping::Mergeable),
        (flags.intersects(VmFlags::UM | VmFlags::UW), UnsupportedMapping::Userfaultfd),
    ];
    violations.into_iter().find(|(is_violated, _)| *is_violated).map_or(Ok(()), |(_, reason)| Err(reason))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_default_protection_key_is_supported() {
        for (key, expected) in [(0, Ok(())), (1, Err(UnsupportedMapping::ProtectionKey))] {
            let text = format!("1000-2000 rw-p 00000000 00:00 0 \nProtectionKey:  {key:8}\nVmFlags: rd wr\n");
            let maps = MemoryMaps::from_buf_read(text.as_bytes()).unwrap();
            assert_eq!(maps.iter().map(check_map).collect::<Vec<_>>(), [expected]);
        }
    }
}
