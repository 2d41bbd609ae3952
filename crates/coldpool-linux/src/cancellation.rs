//! Keeps `pthread_cancel` from ending a thread of the host program inside the client.

use std::ffi::c_int;
use std::marker::PhantomData;

const PTHREAD_CANCEL_DISABLE: c_int = 1;

unsafe extern "C" {
    fn pthread_setcancelstate(state: c_int, previous_state: *mut c_int) -> c_int;
}

/// Postpones the calling thread's cancellation until it is dropped. A cancellation would leave locks held.
pub struct DisabledCancellation {
    previous_state: c_int,
    thread_marker: PhantomData<*const ()>,
}

pub fn disable_cancellation() -> DisabledCancellation {
    let previous_state = set_cancellation_state(PTHREAD_CANCEL_DISABLE);
    DisabledCancellation { previous_state, thread_marker: PhantomData }
}

impl Drop for DisabledCancellation {
    fn drop(&mut self) {
        set_cancellation_state(self.previous_state);
    }
}

fn set_cancellation_state(state: c_int) -> c_int {
    let mut previous_state = 0;
    // SAFETY: the call writes only `previous_state` and the thread's own state.
    unsafe { pthread_setcancelstate(state, &raw mut previous_state) };
    previous_state
}
