//! Without its userfaultfd or its handler, a VM must stop with a message: no zeros and no hang.

use std::fs::{self, File};
use std::mem::ManuallyDrop;
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::thread;

use coldpool_linux::userfaultfd::Userfaultfd;
use coldpool_linux::waker::Waker;

use crate::support::*;

fn list_userfaultfds() -> Result<Vec<RawFd>> {
    let descriptors = list_descriptors(std::process::id())?;
    let numbers: Vec<_> = descriptors
        .iter()
        .filter(|(_, target)| target.contains("userfaultfd"))
        .map(|(number, _)| *number)
        .collect();
    assert!(!numbers.is_empty());
    Ok(numbers)
}

fn close_userfaultfds() -> Result<()> {
    // SAFETY: closing another owner's descriptor is the fault under test, and the process is about to end.
    list_userfaultfds()?.into_iter().for_each(|number| unsafe { rustix::io::close(number) });
    Ok(())
}

/// Evicts all pages, calls `break_client`, reads the pages, and expects an abort.
#[track_caller]
fn assert_aborts_after(break_client: impl FnOnce() -> Result<()>) {
    let outcome = observe_isolated(|| {
        let vm = LocalVm::start_evicted(64)?;
        break_client()?;
        vm.verify_all()
    });
    outcome.assert_stopped_by(libc::SIGABRT);
}

#[test]
fn closing_the_userfaultfd_aborts() {
    assert_aborts_after(close_userfaultfds);
}

#[test]
fn closing_every_descriptor_aborts() {
    let outcome = observe_isolated(|| {
        let vm = LocalVm::start_evicted(64)?;
        // SAFETY: as in `close_userfaultfds`.
        assert_eq!(unsafe { libc::close_range(3, u32::MAX, 0) }, 0);
        vm.verify_all()
    });
    outcome.assert_signal(libc::SIGABRT);
    // In a debug build, the standard library aborts first if the control thread drops its closed socket.
    let log = outcome.get_log();
    assert!(log.contains("coldpool: ") || log.contains("owned file descriptor already closed"), "{log}");
}

fn replace_userfaultfds(file: &impl AsRawFd) -> Result<()> {
    for number in list_userfaultfds()? {
        // SAFETY: as in `close_userfaultfds`.
        assert_eq!(unsafe { libc::dup2(file.as_raw_fd(), number) }, number);
    }
    Ok(())
}

#[test]
fn reusing_the_number_of_the_userfaultfd_aborts() {
    assert_aborts_after(|| replace_userfaultfds(&File::open("/dev/null")?));
}

/// The fault thread sleeps through this, so only the supervisor can notice.
#[test]
fn replacing_the_userfaultfd_by_a_file_that_is_never_readable_aborts() {
    assert_aborts_after(|| replace_userfaultfds(&Waker::new()?.as_fd()));
}

#[test]
fn handler_that_can_neither_restore_nor_poison_aborts() {
    assert_aborts_after(|| {
        [UFFDIO_COPY, UFFDIO_POISON]
            .into_iter()
            .try_for_each(|request| filter_ioctl(request, fail_with(libc::EPERM)))
    });
}

#[test]
fn handler_killed_by_a_sandbox_aborts() {
    assert_aborts_after(|| filter_ioctl(UFFDIO_COPY, SeccompAction::KillThread));
}

/// The supervisor dies at its next check of the userfaultfd.
#[test]
fn supervisor_killed_by_a_sandbox_aborts() {
    let outcome = observe_isolated(|| {
        let vm = LocalVm::start_evicted(64)?;
        filter_system_call(libc::SYS_fstat, SeccompAction::KillThread)?;
        thread::sleep(TIMEOUT);
        vm.verify_all()
    });
    assert!(outcome.assert_stopped_by(libc::SIGABRT).contains("was killed"));
}

/// Whether the file `file_name` in `/proc` starts with `prefix` for a thread of this process.
fn has_thread_with(file_name: &str, prefix: &str) -> Result<bool> {
    let mut paths = fs::read_dir("/proc/self/task")?.flatten().map(|task| task.path().join(file_name));
    Ok(paths.any(|path| fs::read_to_string(path).is_ok_and(|text| text.starts_with(prefix))))
}

/// A seccomp filter holds the abort back, so that only the kernel decides what the guest sees.
#[test]
fn guest_stays_blocked_between_the_close_and_the_abort() {
    run_isolated(|| {
        let vm = LocalVm::start_evicted(1)?;
        // The first argument of `tgkill` is the pid. The gate stays until the exit.
        let gate =
            ManuallyDrop::new(ReadGate::with_system_call(std::process::id().try_into()?, libc::SYS_tgkill)?);
        close_userfaultfds()?;
        let guest_thread = thread::spawn(move || (read_memory(vm.get_region()), std::mem::forget(vm)));
        let result = gate.wait_for_read().and_then(|_abort| {
            coldpool_sim::wait_until(TIMEOUT, "a blocked fault", || {
                anyhow::ensure!(!guest_thread.is_finished(), "the guest read a page that nobody restored");
                has_thread_with("wchan", "handle_userfault")
            })
        });
        if let Err(error) = result {
            println!("{error:#}");
            std::process::exit(1);
        }
        Ok(())
    });
}

/// The start of the staging area of `vm`.
fn find_staging(vm: &LocalVm) -> Result<usize> {
    Ok(list_userfaultfd_mappings()?.into_iter().find(|mapping| *mapping != vm.get_region()).unwrap().start)
}

#[test]
fn leftover_page_in_the_staging_area_is_freed_and_never_becomes_guest_content() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        // The kernel lets any userfaultfd of the process fill a registered range.
        Userfaultfd::open_without_events()?
            .copy_pages(find_staging(&vm)? + 20 * PAGE_SIZE, &[1; PAGE_SIZE])?;
        vm.evict_all()?;
        vm.verify_all()
    });
}

#[test]
fn uncounted_move_into_the_staging_area_aborts() {
    let outcome = observe_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        // A `uffdio_move`. Only the userfaultfd that registered the destination accepts it.
        let mut request = [find_staging(&vm)?, vm.get_region().start, PAGE_SIZE, 0, 0];
        // SAFETY: the call writes only `request`, and no reference points into the guest's memory.
        let move_page = |number| unsafe { libc::ioctl(number, UFFDIO_MOVE as _, &raw mut request) } == 0;
        assert!(list_userfaultfds()?.into_iter().any(move_page));
        vm.client.evict_range(vm.get_region(), TIMEOUT)?;
        vm.verify_all()
    });
    assert!(outcome.assert_stopped_by(libc::SIGABRT).contains("only copy"));
}

#[test]
fn thread_that_may_not_start_threads_closes_the_client() {
    run_isolated(|| {
        let vm = LocalVm::start_evicted(64)?;
        let close_client = || {
            filter_own_thread(libc::SYS_clone, SeccompAction::KillProcess)?;
            filter_own_thread(libc::SYS_clone3, SeccompAction::KillProcess)?;
            drop(vm);
            Ok(())
        };
        thread::scope(|scope| scope.spawn(close_client).join().unwrap())
    });
}
