//! Lets the library run in a program whose threads have seccomp allowlists. See `journal/seccomp-allowlists.md`.
//!
//! Before the first such filter, the library starts a delegate thread with an allowlist of its own. It does all of the
//! library's work, so every other thread of the library descends from it. The program's threads then make only
//! their own system calls, `futex` and `rt_sigprocmask`. No filter of the program is changed or bypassed.

mod allowlist;
mod delegate;
mod filter_program;

pub use self::delegate::{
    forget_delegate, has_delegate, is_delegating, run_on_caller, run_on_delegate, sleep_on_futex,
    start_delegate,
};
pub use self::filter_program::prepare_filter;
