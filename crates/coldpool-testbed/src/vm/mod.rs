//! The stand-in VM: a process that its parent drives with JSON lines over a socket on its standard input.

mod channel;
mod command;
mod floor_handler;
mod handle;
mod process;

pub use channel::{Reply, VmChannel, encode_reply, serve_commands};
pub use command::{Command, VmError, VmSpec};
pub use handle::{DEFAULT_REPLY_TIMEOUT, VmHandle};
pub use process::run_vm_process;
