//! Decides from `/proc/self/smaps` whether `UFFDIO_MOVE` can work on an address range.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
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
        for (_, inspection) in self.inspect_maps(&addresses)? {
            let Ok(other) = inspection else { return Ok(inspection) };
            properties.uses_huge_pages &= other.uses_huge_pages;
            properties.is_inherited &= other.is_inherited;
        }
        Ok(Ok(properties))
    }

    /// Returns the end of the longest prefix of `addresses` that has one result, and that result.
    pub fn inspect_prefix(&mut self, addresses: Range<usize>) -> io::Result<(usize, Inspection)> {
        let parts = self.inspect_maps(&addresses)?;
        let prefix = parts.chunk_by(|first, second| first.1 == second.1).next().and_then(<[_]>::last);
        Ok(prefix.copied().unwrap_or((addresses.end, Err(UnsupportedMapping::Unmapped))))
    }

    /// Like [`MappingProperties::uses_huge_pages`], also for a range that is registered.
    pub fn is_huge_page_eligible(&mut self, addresses: Range<usize>) -> io::Result<bool> {
        let mut is_eligible = true;
        self.visit_maps(&addresses, |map| is_eligible &= get_properties(map).uses_huge_pages)?;
        Ok(is_eligible)
    }

    /// Returns the mappings whose properties satisfy `is_selected`.
    pub fn list_mappings(
        &mut self,
        is_selected: fn(MappingProperties) -> bool,
    ) -> io::Result<Vec<Range<u64>>> {
        let mut mappings = Vec::new();
        self.visit_maps(&(0..usize::MAX), |map| {
            mappings.extend(is_selected(get_properties(map)).then_some(map.address.0..map.address.1));
        })?;
        Ok(mappings)
    }

    /// Calls `visit` with each mapping that overlaps `addresses`. It holds one at a time, since the text and the
    /// parsed form of all can take 150 MiB.
    fn visit_maps(&mut self, addresses: &Range<usize>, mut visit: impl FnMut(&MemoryMap)) -> io::Result<()> {
        self.0.rewind()?;
        let (mut reader, mut entry, mut line_start) = (BufReader::new(&self.0), Vec::new(), 0);
        while reader.read_until(b'\n', &mut entry)? > 0 {
            // That line ends an entry.
            if entry[line_start..].starts_with(b"VmFlags:") {
                // Paths of mapped files need not be UTF-8.
                let maps = MemoryMaps::from_buf_read(String::from_utf8_lossy(&entry).as_bytes());
                for map in &maps.map_err(io::Error::other)? {
                    if map.address.0 >= addresses.end as u64 {
                        return Ok(());
                    } else if map.address.1 > addresses.start as u64 {
                        visit(map);
                    }
                }
                entry.clear();
            }
            line_start = entry.len();
        }
        Ok(())
    }

    /// Divides `addresses` into mappings and gaps, and returns the end of each with its result.
    #[expect(clippy::cast_possible_truncation, reason = "the kernel lists addresses of this process")]
    fn inspect_maps(&mut self, addresses: &Range<usize>) -> io::Result<Vec<(usize, Inspection)>> {
        let (mut parts, mut next_address) = (Vec::new(), addresses.start);
        self.visit_maps(addresses, |map| {
            if map.address.0 as usize > next_address {
                parts.push((map.address.0 as usize, Err(UnsupportedMapping::Unmapped)));
            }
            next_address = addresses.end.min(map.address.1 as usize);
            parts.push((next_address, check_map(map).map(|()| get_properties(map))));
        })?;
        parts.extend(
            (next_address < addresses.end).then_some((addresses.end, Err(UnsupportedMapping::Unmapped))),
        );
        Ok(parts)
    }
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
