//! The functions that change the ids of all threads. The C library aborts if one succeeds in some threads only, as
//! when the caller has dropped a capability that the library's threads still have. Such a call fails beforehand.
//! So does one that needs a capability that only the caller has.

use std::ffi::{c_char, c_int};

use coldpool_linux::program_exit::has_library_threads;
use libc::{gid_t, id_t};
use rustix::io::Errno;
use rustix::thread::CapabilitySet;

use super::return_integer;
use crate::process_state::get_library_thread_id;

const UNCHANGED: id_t = id_t::MAX;

/// Calls `call` unless the kernel would refuse it to this thread. `is_permitted` gets the real, effective and saved
/// id, and says whether the call needs no `capability`.
fn call_if_permitted(
    capability: CapabilitySet,
    is_permitted: impl FnOnce([id_t; 3]) -> bool,
    call: impl FnOnce() -> c_int,
) -> c_int {
    let has_capability = |thread_id| {
        rustix::thread::capabilities(thread_id).ok().map(|sets| sets.effective.contains(capability))
    };
    if !has_library_threads()
        || has_capability(None) != Some(false) && has_capability(get_library_thread_id()) != Some(false)
    {
        return call();
    }
    let get_ids = if capability == CapabilitySet::SETUID { libc::getresuid } else { libc::getresgid };
    let [mut real, mut effective, mut saved] = [0; 3];
    // SAFETY: the call writes only the three ids.
    unsafe { get_ids(&raw mut real, &raw mut effective, &raw mut saved) };
    if is_permitted([real, effective, saved]) { call() } else { return_integer(Err(Errno::PERM)) }
}

fn are_among(new_ids: &[id_t], ids: &[id_t]) -> bool {
    new_ids.iter().all(|id| *id == UNCHANGED || ids.contains(id))
}

macro_rules! interpose_change {
    ($capability:ident, $name:ident($($argument:ident: $type:ty),*), $is_permitted:expr) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: $type),*) -> c_int {
            // SAFETY: the symbol has this signature, and the program asked for this call.
            let call = || unsafe { get_next_function!($name: unsafe extern "C" fn($($type),*) -> c_int)($($argument),*) };
            call_if_permitted(CapabilitySet::$capability, $is_permitted, call)
        }
    };
}

/// The rules are those of `kernel/sys.c`.
macro_rules! interpose_id_changes {
    ($capability:ident: $set:ident, $set_effective:ident, $set_two:ident, $set_three:ident) => {
        interpose_change!($capability, $set(id: id_t), |[real, _, saved]| are_among(&[id], &[real, saved]));
        interpose_change!($capability, $set_effective(id: id_t), |ids| are_among(&[id], &ids));
        interpose_change!($capability, $set_two(real: id_t, effective: id_t), |ids| {
            are_among(&[real], &ids[..2]) && are_among(&[effective], &ids)
        });
        interpose_change!($capability, $set_three(real: id_t, effective: id_t, saved: id_t), |ids| {
            are_among(&[real, effective, saved], &ids)
        });
    };
}

interpose_id_changes!(SETUID: setuid, seteuid, setreuid, setresuid);
interpose_id_changes!(SETGID: setgid, setegid, setregid, setresgid);
interpose_change!(SETGID, setgroups(count: usize, groups: *const gid_t), |_| false);
interpose_change!(SETGID, initgroups(user: *const c_char, group: gid_t), |_| false);
