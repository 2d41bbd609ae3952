//! The environment variables through which `coldpool run` configures the preload library.

/// Absolute path of the domain's socket. Without it, the library forwards every call.
pub const SOCKET_VARIABLE: &str = "COLDPOOL_RUN_SOCKET";
pub const VM_NAME_VARIABLE: &str = "COLDPOOL_RUN_VM_NAME";
/// Milliseconds; 0 turns idle eviction off.
pub const IDLE_THRESHOLD_VARIABLE: &str = "COLDPOOL_RUN_IDLE_MS";
