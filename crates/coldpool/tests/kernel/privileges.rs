//! Missing privileges, missing kernel features and low resource limits.

use std::fs::{self, File};

use coldpool_client::{Client, ClientOptions};
use coldpool_linux::userfaultfd::FaultScope;
use rustix::process::{Resource, Rlimit, setrlimit};

use crate::support::*;

/// Checks that a new client evicts, and that a system call can read its evicted pages.
fn assert_kernel_faults_are_handled() -> Result<()> {
    let vm = LocalVm::start_evicted(4)?;
    assert_eq!(vm.write_first_page_to_pipe()?, PAGE_SIZE);
    vm.verify_all()
}

#[test]
fn device_is_used_when_the_system_call_is_denied() {
    run_isolated(|| {
        filter_system_call(libc::SYS_userfaultfd, fail_with(libc::EPERM))?;
        assert_kernel_faults_are_handled()
    });
}

#[test]
fn system_call_is_used_when_the_device_is_denied() {
    run_isolated(|| {
        filter_ioctl(USERFAULTFD_IOC_NEW, fail_with(libc::EACCES))?;
        assert_kernel_faults_are_handled()
    });
}

/// This is the situation of an unprivileged user on a default host.
#[test]
fn user_mode_faults_are_used_only_on_request() {
    run_isolated(|| {
        let service = start_service()?;
        filter_ioctl(USERFAULTFD_IOC_NEW, fail_with(libc::EACCES))?;
        deny_full_userfaultfd()?;
        let options = || create_options(&service.get_socket_path(DOMAIN));
        let error = Client::connect(options()).expect_err("the client fell back to user-mode faults");
        assert_eq!(error.get_errno(), libc::EPERM);
        for remedy in ["/dev/userfaultfd", "CAP_SYS_PTRACE", "vm.unprivileged_userfaultfd"] {
            assert!(error.to_string().contains(remedy), "{error}");
        }
        let options = ClientOptions { fault_scope: FaultScope::UserModeOnly, ..options() };
        let vm = LocalVm::attach(options, create_filled_guest(&create_vm_spec(1, 4))?)?;
        vm.evict_all()?;
        assert_eq!(vm.write_first_page_to_pipe().unwrap_err().raw_os_error(), Some(libc::EFAULT));
        vm.verify_all()
    });
}

/// Before Linux 6.8, `UFFDIO_API` answers a request for `UFFD_FEATURE_MOVE` with `EINVAL`.
#[test]
fn missing_kernel_feature_is_named() {
    run_isolated(|| {
        let service = start_service()?;
        filter_ioctl(UFFDIO_API, fail_with(libc::EINVAL))?;
        let error = Client::connect(create_options(&service.get_socket_path(DOMAIN))).err().unwrap();
        assert!(error.to_string().contains("UFFDIO_MOVE") && error.to_string().contains("6.12"), "{error}");
        Ok(())
    });
}

#[test]
fn pages_stay_when_a_sandbox_denies_the_move() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(64)?;
        filter_ioctl(UFFDIO_MOVE, fail_with(libc::EPERM))?;
        assert_eq!(vm.evict_pages(0..64).unwrap_or(0), 0);
        vm.verify_all()
    });
}

#[test]
fn client_evicts_more_batches_than_it_has_descriptors() {
    const BATCH_COUNT: usize = 1200;
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(2 * BATCH_COUNT)?;
        setrlimit(Resource::Nofile, Rlimit { current: Some(1024), maximum: Some(1024) })?;
        for start in (0..2 * BATCH_COUNT).step_by(2) {
            assert_eq!(vm.evict_pages(start..start + 2)?, 2, "pages from {start}");
            report_progress();
        }
        assert!(fs::read_dir("/proc/self/fd")?.count() <= 256 + 16);
        vm.verify_all()
    });
}

#[test]
fn client_without_free_descriptors_restores_and_evicts_again_later() {
    run_isolated(|| {
        let (_service, vm) = LocalVm::start(192)?;
        assert_eq!(vm.evict_pages(0..64)?, 64);
        setrlimit(Resource::Nofile, Rlimit { current: Some(128), maximum: Some(128) })?;
        let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
        // With none, the request cannot be created. With a few, a delivered segment may be lost.
        for _ in 0..3 {
            let _ =
                vm.client.evict_range(vm.guest.get_addresses(64..192), std::time::Duration::from_millis(200));
            vm.verify_all()?;
            files.pop();
        }
        drop(files);
        vm.evict_all()?;
        vm.verify_all()
    });
}

/// Evicts 200 batches with 100 free descriptors. Returns the evicted pages and the free descriptors afterwards.
fn evict_near_descriptor_limit(hard_limit: u64) -> Result<(usize, usize)> {
    setrlimit(Resource::Nofile, Rlimit { current: Some(1024), maximum: Some(4096) })?;
    let service = start_service()?;
    setrlimit(Resource::Nofile, Rlimit { current: Some(1024), maximum: Some(hard_limit) })?;
    let open_files = || std::iter::from_fn(|| File::open("/dev/null").ok()).collect::<Vec<_>>();
    let mut files = open_files();
    files.truncate(files.len() - 100);
    let vm = LocalVm::connect(&service.get_socket_path(DOMAIN), 400)?;
    let evicted_counts = (0..400).step_by(2).map(|start| vm.evict_pages(start..start + 2));
    let counts = (evicted_counts.sum::<Result<_>>()?, open_files().len());
    vm.verify_all().map(|()| counts)
}

#[test]
fn segments_take_none_of_the_descriptors_of_the_program() {
    run_isolated(|| {
        let (evicted_count, free_count) = evict_near_descriptor_limit(4096)?;
        assert!(evicted_count == 400 && free_count >= 100, "{evicted_count} pages, {free_count} descriptors");
        Ok(())
    });
}

#[test]
fn segments_leave_half_of_the_free_descriptors_at_the_hard_limit() {
    run_isolated(|| {
        let (evicted_count, free_count) = evict_near_descriptor_limit(1024)?;
        assert!(evicted_count >= 60 && free_count >= 35, "{evicted_count} pages, {free_count} descriptors");
        Ok(())
    });
}
