//! Recognizes the format of an input file by its signature.

use std::fs::File;
use std::io::{self, Read};

/// Covers the last signature, that of btrfs.
const PREFIX_LENGTH: u64 = 68 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// No signature, like raw RAM.
    Raw,
    Elf,
    /// A raw disk image with a partition table or a file system.
    RawDisk,
    Qcow2,
    /// A format whose pages cannot be read, with its description.
    Unsupported(&'static str),
}

/// Offset, bytes and format. The first match counts.
const SIGNATURES: &[(usize, &[u8], Format)] = &[
    (0, b"\x7fELF", Format::Elf),
    (0, b"QFI\xfb", Format::Qcow2),
    (0, b"KDMV", Format::Unsupported("a VMDK disk image")),
    (0, b"vhdxfile", Format::Unsupported("a VHDX disk image")),
    (0, b"conectix", Format::Unsupported("a VHD disk image")),
    (64, b"\x7f\x10\xda\xbe", Format::Unsupported("a VDI disk image")),
    (0, b"COLDBASE", Format::Unsupported("a base")),
    (0, b"QEVM", Format::Unsupported("a QEMU migration stream")),
    (
        0,
        b"LibvirtQemud",
        Format::Unsupported("the output of `virsh save`, or of `virsh dump` without --memory-only"),
    ),
    (0, b"makedumpfile", Format::Unsupported("a kdump-compressed dump")),
    (0, b"KDUMP   ", Format::Unsupported("a kdump-compressed dump")),
    (0, b"PAGEDU", Format::Unsupported("a Windows crash dump")),
    (0, b"EMiL", Format::Unsupported("a LiME dump")),
    (0, b"\x1f\x8b\x08", Format::Unsupported("compressed with gzip")),
    (0, b"\xfd7zXZ\0", Format::Unsupported("compressed with xz")),
    (0, b"\x28\xb5\x2f\xfd", Format::Unsupported("compressed with zstd")),
    (0, b"\x04\x22\x4d\x18", Format::Unsupported("compressed with lz4")),
    (0, b"\x89LZO", Format::Unsupported("compressed with lzop")),
    (4, b"1AY&SY", Format::Unsupported("compressed with bzip2")),
    (0, b"PK\x03\x04", Format::Unsupported("a zip archive")),
    (257, b"ustar", Format::Unsupported("a tar archive")),
    (0, b"hsqs", Format::Unsupported("a SquashFS image")),
    (0, b"LUKS\xba\xbe", Format::Unsupported("an encrypted disk")),
    (0x8001, b"CD001", Format::Unsupported("an ISO 9660 image")),
    (512, b"EFI PART", Format::RawDisk),
    (4096, b"EFI PART", Format::RawDisk),
    (512, b"LABELONE", Format::RawDisk),
    (0, b"XFSB", Format::RawDisk),
    (0x10040, b"_BHRfS_M", Format::RawDisk),
];

pub fn detect_format(file: &File) -> io::Result<Format> {
    let mut prefix = Vec::new();
    file.take(PREFIX_LENGTH).read_to_end(&mut prefix)?;
    let has_bytes = |offset: usize, bytes: &[u8]| prefix.get(offset..offset + bytes.len()) == Some(bytes);
    if let Some((.., format)) = SIGNATURES.iter().find(|(offset, bytes, _)| has_bytes(*offset, bytes)) {
        return Ok(*format);
    }
    // These two signatures have only 16 bits, so fields with few valid values confirm them.
    let is_boot_flag = |entry_index: usize| matches!(prefix[446 + 16 * entry_index], 0 | 0x80);
    let is_mbr = has_bytes(510, b"\x55\xaa") && (0..4).all(is_boot_flag);
    let is_ext4 = has_bytes(1080, b"\x53\xef") && has_bytes(1049, &[0; 3]);
    Ok(if is_mbr || is_ext4 { Format::RawDisk } else { Format::Raw })
}
