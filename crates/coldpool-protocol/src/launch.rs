//! The environment variables through which `coldpool run` configures the preload library.

/// Absolute path of the domain's socket. Without it, the library forwards every call.
pub const SOCKET_VARIABLE: &str = "COLDPOOL_RUN_SOCKET";
pub const VM_NAME_VARIABLE: &str = "COLDPOOL_RUN_VM_NAME";
/// Milliseconds; 0 turns idle eviction off.
pub const IDLE_THRESHOLD_VARIABLE: &str = "COLDPOOL_RUN_IDLE_MS";
/// The share of the vCPUs' time, from 0.0001 to 1. Without it, the service's `max_stall` applies.
pub const MAX_STALL_VARIABLE: &str = "COLDPOOL_RUN_MAX_STALL";
/// If set, a starting VM whose guest RAM is refused for lack of capacity runs outside the pool.
pub const ALLOW_UNPOOLED_VARIABLE: &str = "COLDPOOL_RUN_ALLOW_UNPOOLED";

/// `EX_TEMPFAIL`, with which such a VM ends otherwise.
pub const OUT_OF_CAPACITY_EXIT_STATUS: i32 = 75;

/// The reason that the library reports for unpooled memory that it is about to register.
pub const PENDING_REGISTRATION_REASON: &str = "registration is pending";

/// Whether `path` is named like an executable of QEMU.
pub fn is_qemu_path(path: &std::path::Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with("qemu-system-") || name.starts_with("qemu-kvm")
}

/// How the names of their executables start.
pub const FIRECRACKER_NAME: &str = "firecracker";
pub const CLOUD_HYPERVISOR_NAME: &str = "cloud-hypervisor";

/// The memfd that QEMU has in place of a memory backend's, while that is pooled.
pub const PLACEHOLDER_NAME: &std::ffi::CStr = c"coldpool-placeholder";

/// Whether `path` names Firecracker or Cloud Hypervisor, whose RAM is pooled without advice.
pub fn is_microvm_monitor_path(path: &std::path::Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(FIRECRACKER_NAME) || name.starts_with(CLOUD_HYPERVISOR_NAME)
}
