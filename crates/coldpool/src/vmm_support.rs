//! Which VMMs and memory backends are pooled. `docs/integration.md` has the same table.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::Context;
use coldpool_protocol::launch;
use procfs::process::{MMPermissions, MMapPath, MemoryMap, Process};

use crate::commands::run::is_statically_linked;

#[derive(Clone, Copy, PartialEq)]
enum Vmm {
    Qemu,
    CloudHypervisor,
    Firecracker,
    Static,
    Other,
}

#[derive(Clone, Copy, PartialEq)]
enum Backend {
    Private,
    Locked,
    /// QEMU's `memory-backend-memfd` without hugetlb, or the private memory that stands in for it.
    QemuMemfd,
    PrivateFile,
    OtherShared,
}

pub struct SupportRow {
    vmm: Vmm,
    /// Empty for all that no earlier row has.
    backends: &'static [Backend],
    pub description: [&'static str; 2],
    pub pooling: &'static str,
    pub activation: &'static str,
    pub evidence: &'static str,
}

const SUPPORT_TABLE: &[SupportRow] = &[
    SupportRow {
        vmm: Vmm::Qemu,
        backends: &[Backend::Private],
        description: ["QEMU", "The default, or `memory-backend-ram`"],
        pooling: "Yes",
        activation: "Start it through `coldpool run`, with `mem-merge` on",
        evidence: "Run",
    },
    SupportRow {
        vmm: Vmm::Qemu,
        backends: &[Backend::QemuMemfd],
        description: ["QEMU", "`memory-backend-memfd`"],
        pooling: "Until it has a peer",
        activation: "Start it through `coldpool run`, with `merge` on and no vhost-user device",
        evidence: "Run",
    },
    SupportRow {
        vmm: Vmm::Qemu,
        backends: &[Backend::Locked],
        description: ["QEMU", "Any, with `mem-lock=on`"],
        pooling: "No",
        activation: "Remove `mem-lock=on`",
        evidence: "Run",
    },
    SupportRow {
        vmm: Vmm::Qemu,
        backends: &[],
        description: ["QEMU", "A file, hugetlb, or other shared memory"],
        pooling: "No",
        activation: "Use `memory-backend-memfd` without `hugetlb`",
        evidence: "Run with a file, otherwise read",
    },
    SupportRow {
        vmm: Vmm::CloudHypervisor,
        backends: &[Backend::Private],
        description: ["Cloud Hypervisor", "The default"],
        pooling: "Yes",
        activation: "Start a dynamically linked build through `coldpool run`",
        evidence: "Run",
    },
    SupportRow {
        vmm: Vmm::CloudHypervisor,
        backends: &[],
        description: ["Cloud Hypervisor", "`shared=on`, `hugepages=on`, or a file"],
        pooling: "No",
        activation: "Remove the option",
        evidence: "Read",
    },
    SupportRow {
        vmm: Vmm::Firecracker,
        backends: &[Backend::Private],
        description: ["Firecracker", "The default"],
        pooling: "Yes",
        activation: "Start a dynamically linked build through `coldpool run`, without the jailer",
        evidence: "Run",
    },
    SupportRow {
        vmm: Vmm::Firecracker,
        backends: &[Backend::PrivateFile],
        description: ["Firecracker", "The file of a restored snapshot"],
        pooling: "No",
        activation: "Boot the guest instead",
        evidence: "Run",
    },
    SupportRow {
        vmm: Vmm::Firecracker,
        backends: &[],
        description: ["Firecracker", "Hugetlb, or shared with a vhost-user device"],
        pooling: "No",
        activation: "Remove the option or the device",
        evidence: "Read",
    },
    SupportRow {
        vmm: Vmm::Static,
        backends: &[],
        description: ["A static build of any VMM", "Any"],
        pooling: "No",
        activation: "Link it dynamically, or call the C or Rust interface from its source",
        evidence: "Run with a stand-in",
    },
    SupportRow {
        vmm: Vmm::Other,
        backends: &[],
        description: ["Another program", "Private anonymous memory"],
        pooling: "If it advises `MADV_MERGEABLE`",
        activation: "Start it through `coldpool run`, or call the C or Rust interface",
        evidence: "Run with a stand-in",
    },
];

/// Returns the row of the running process `pid`, and the size of its largest memory backend.
pub fn find_support_row(pid: u32) -> anyhow::Result<(&'static SupportRow, u64)> {
    let inspect_process = || {
        let process = Process::new(pid.try_into()?)?;
        anyhow::Ok((identify_vmm(&process)?, identify_backend(&process)?))
    };
    let (vmm, (backend, ram_bytes)) =
        inspect_process().with_context(|| format!("cannot inspect process {pid}"))?;
    let is_match =
        |row: &&SupportRow| row.vmm == vmm && (row.backends.is_empty() || row.backends.contains(&backend));
    Ok((
        SUPPORT_TABLE.iter().find(is_match).expect("the last row of each VMM matches every backend"),
        ram_bytes,
    ))
}

fn identify_vmm(process: &Process) -> anyhow::Result<Vmm> {
    let paths = [process.exe()?, process.cmdline()?.first().map(PathBuf::from).unwrap_or_default()];
    let has_name = |prefix| {
        paths
            .iter()
            .any(|path| path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(prefix)))
    };
    Ok(if is_statically_linked(format!("/proc/{}/exe", process.pid).as_ref()) == Some(true) {
        Vmm::Static
    } else if paths.iter().any(|path| launch::is_qemu_path(path)) {
        Vmm::Qemu
    } else if has_name(launch::CLOUD_HYPERVISOR_NAME) {
        Vmm::CloudHypervisor
    } else if has_name(launch::FIRECRACKER_NAME) {
        Vmm::Firecracker
    } else {
        Vmm::Other
    })
}

/// Takes the largest writable file or anonymous mapping for guest RAM.
fn identify_backend(process: &Process) -> anyhow::Result<(Backend, u64)> {
    let (maps, mut sizes) = (process.maps()?, BTreeMap::new());
    let is_data = |map: &&MemoryMap| {
        map.perms.contains(MMPermissions::WRITE) && !map.perms.contains(MMPermissions::EXECUTE)
    };
    for map in maps.iter().filter(is_data) {
        let key = (map.inode, if map.inode == 0 { map.address.0 } else { 0 });
        sizes.entry(key).or_insert((0, map)).0 += map.address.1 - map.address.0;
    }
    let (ram_bytes, ram) = sizes.into_values().max_by_key(|(size, _)| *size).context("it has no memory")?;
    let is_memfd = |path: &Path, name: &str| path.to_string_lossy().starts_with(&format!("/memfd:{name}"));
    let has_placeholder = || {
        let read_target =
            |entry: std::io::Result<std::fs::DirEntry>| std::fs::read_link(entry.ok()?.path()).ok();
        let name = launch::PLACEHOLDER_NAME.to_string_lossy();
        anyhow::Ok(
            std::fs::read_dir(format!("/proc/{}/fd", process.pid))?
                .filter_map(read_target)
                .any(|path| is_memfd(&path, &name)),
        )
    };
    let status = process.status()?;
    let is_hugetlb = || {
        process.smaps().is_ok_and(|maps| {
            maps.iter().any(|map| {
                map.address == ram.address && map.extension.vm_flags.contains(procfs::process::VmFlags::HT)
            })
        })
    };
    let backend = match &ram.pathname {
        _ if status.vmlck.is_some_and(|kibibytes| kibibytes * 1024 >= ram_bytes) => Backend::Locked,
        MMapPath::Path(_) if is_hugetlb() => Backend::OtherShared,
        MMapPath::Path(_) if !ram.perms.contains(MMPermissions::SHARED) => Backend::PrivateFile,
        MMapPath::Path(path) if is_memfd(path, "memory-backend-memfd") => Backend::QemuMemfd,
        _ if ram.perms.contains(MMPermissions::SHARED) => Backend::OtherShared,
        _ if has_placeholder()? => Backend::QemuMemfd,
        _ => Backend::Private,
    };
    Ok((backend, ram_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_manual_has_the_same_table() {
        let format_row =
            |SupportRow { description: [vmm, memory], pooling, activation, evidence, .. }: &SupportRow| {
                format!("| {vmm} | {memory} | {pooling} | {activation} | {evidence} |\n")
            };
        let expected = format!("|---|\n{}\n", SUPPORT_TABLE.iter().map(format_row).collect::<String>());
        let manual = std::fs::read_to_string("../../docs/integration.md").unwrap();
        assert!(manual.contains(&expected), "expected:\n{expected}");
    }
}
