//! The options of `coldpool run`. They are read when the library is loaded, since the program can clear its environment.

use std::env::{self, VarError};
use std::path::PathBuf;
use std::sync::LazyLock;

use coldpool_protocol::launch;

pub struct LaunchOptions {
    pub socket_path: PathBuf,
    pub vm_name: Result<String, String>,
    pub idle_threshold_ms: Result<String, String>,
    pub max_stall: Option<String>,
    pub allows_unpooled: bool,
}

/// Returns `None` if the library was not loaded by `coldpool run`.
pub fn get_launch_options() -> Option<&'static LaunchOptions> {
    static OPTIONS: LazyLock<Option<LaunchOptions>> = LazyLock::new(|| {
        let read_variable = |name| env::var(name).map_err(|error: VarError| format!("{name}: {error}"));
        Some(LaunchOptions {
            socket_path: env::var_os(launch::SOCKET_VARIABLE)?.into(),
            vm_name: read_variable(launch::VM_NAME_VARIABLE),
            idle_threshold_ms: read_variable(launch::IDLE_THRESHOLD_VARIABLE),
            max_stall: env::var(launch::MAX_STALL_VARIABLE).ok(),
            allows_unpooled: env::var_os(launch::ALLOW_UNPOOLED_VARIABLE).is_some(),
        })
    });
    OPTIONS.as_ref()
}

/// Whether memory for which the service has no capacity may be used all the same.
pub fn allows_unpooled() -> bool {
    get_launch_options().is_none_or(|options| options.allows_unpooled)
}
