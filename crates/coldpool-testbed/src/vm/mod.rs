//! The stand-in VM: a process that its parent drives with JSON lines over a socket on its standard input.

mod command;
mod floor_handler;
mod handle;
mod process;

pub use command::{Command, VmError, VmSpec};
pub use handle::{DEFAULT_REPLY_TIMEOUT, VmHandle};
pub use process::run_vm_process;
