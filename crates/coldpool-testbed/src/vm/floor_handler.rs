//! A fault handler that decodes nothing, to show what a userfaultfd round trip costs on this machine.

use coldpool_linux::thread::{request_low_latency, spawn_critical_thread};
use coldpool_linux::userfaultfd::{Event, FaultScope, Userfaultfd};
use coldpool_segment::PAGE_SIZE;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;

use crate::VmError;
use crate::guest_memory::GuestMemory;

pub(super) fn spawn_floor_handler(memory: &GuestMemory) -> Result<(), VmError> {
    let userfaultfd =
        Userfaultfd::open_with_events(FaultScope::UserModeOnly).map_err(VmError::from_message)?;
    memory.register_with_userfaultfd(&userfaultfd)?;
    spawn_critical_thread("floor-handler", move || {
        request_low_latency();
        let (zero_page, mut events) = ([0; PAGE_SIZE], Vec::new());
        loop {
            retry_on_intr(|| poll(&mut [PollFd::new(&userfaultfd, PollFlags::IN)], None))
                .expect("poll succeeds");
            userfaultfd.read_events(&mut events).expect("the userfaultfd is readable");
            for event in events.drain(..) {
                let Event::Fault { address, .. } = event else { continue };
                let address = address / PAGE_SIZE * PAGE_SIZE;
                if userfaultfd.copy_pages(address, &zero_page).is_err() {
                    userfaultfd.wake(address..address + PAGE_SIZE).expect("the page is registered");
                }
            }
        }
    })?;
    Ok(())
}
