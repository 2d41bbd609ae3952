//! Stand-in VMs that check every byte they read, and handles that drive and measure them from outside.
//!
//! `coldpool demo` links this crate. Benchmarks and the fault harness belong in `coldpool-sim`.

mod base;
mod content;
mod disk_image;
mod fleet;
mod guest;
mod guest_memory;
pub mod history;
pub mod host_memory;
mod known_issue;
mod latency;
mod launcher;
mod page_layout;
pub mod recorded_load;
mod service;
mod testbed;
mod vm;
mod wait;
mod workload;

pub use base::build_base;
pub use coldpool_segment::PAGE_SIZE;
pub use content::{ContentMix, ContentSource, PageClass, SyntheticContent, load_dump_specs};
pub use fleet::Fleet;
pub use guest::{FillReport, Guest, PageState};
pub use guest_memory::GuestMemory;
pub use host_memory::{MemoryUsage, count_descriptors, get_cpu_time, measure_memory};
pub use known_issue::expect_failure;
pub use latency::LatencyDistribution;
pub use launcher::{ChildProcess, Launcher, kill_children, run_interruptibly};
pub use page_layout::{PageLayout, ReadOrder};
pub use service::{ServiceProcess, ServiceSpec};
pub use testbed::{Testbed, get_allocated_bytes};
pub use vm::{
    Command, DEFAULT_REPLY_TIMEOUT, Reply, VmChannel, VmError, VmHandle, VmSpec, encode_reply,
    run_vm_process, serve_commands,
};
pub use wait::{measure_peak, wait_until};
pub use workload::{AccessPattern, Workload, WorkloadReport, is_present};
