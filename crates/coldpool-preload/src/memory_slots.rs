//! Recognizes the RAM of Firecracker and Cloud Hypervisor, which need not advise it, by the slots that they give to KVM.

use std::fs;
use std::ops::Range;
use std::sync::OnceLock;

use crate::confinement::{has_delegate, run_on_delegate, start_delegate};
use crate::launch_options::get_launch_options;
use crate::process_state::{advise_range, inspect_attachment};
use crate::range_filter::ADVISED_FILTER;
use crate::startup::is_microvm_monitor;

/// The file behind the first slot, which is RAM.
static RAM_PATH: OnceLock<String> = OnceLock::new();

/// Follows the creation of a writable slot for `addresses`. Another program than those two must have an allowlist.
pub fn advise_slot(addresses: &Range<usize>) {
    if (is_microvm_monitor() || has_delegate())
        && !addresses.is_empty()
        && !ADVISED_FILTER.may_overlap(addresses)
        && get_launch_options().is_some()
        // Firecracker can create its RAM before its first filter.
        && start_delegate().is_ok()
    {
        run_on_delegate(|| {
            if is_ram(addresses.start) && !has_linked_client() {
                advise_range(addresses);
            }
        });
    }
}

/// Whether `address` is not part of a device, such as the file of virtio-pmem or a BAR.
fn is_ram(address: usize) -> bool {
    let maps = fs::read("/proc/thread-self/maps").unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let get_path = |line: &str| {
        let (start, end) = line.split(' ').next()?.split_once('-')?;
        let addresses = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        addresses.contains(&address).then(|| line.splitn(6, ' ').nth(5).unwrap_or("").trim_start().to_owned())
    };
    let path = maps.lines().find_map(get_path).unwrap_or_default();
    *RAM_PATH.get_or_init(|| path.clone()) == path
        || path.is_empty()
        || ["[anon", "/memfd:", "/dev/zero", "/anon_hugepage"].iter().any(|prefix| path.starts_with(prefix))
}

/// Such a VMM registers its RAM itself, and starts through `run` only for the exit helper.
fn has_linked_client() -> bool {
    let is_control_thread =
        |entry: fs::DirEntry| fs::read(entry.path().join("comm")).is_ok_and(|name| name == b"coldpool-ctl\n");
    ADVISED_FILTER.is_empty()
        && inspect_attachment(|attachment| attachment.connection.is_none())
        && fs::read_dir("/proc/self/task").is_ok_and(|entries| entries.flatten().any(is_control_thread))
}
