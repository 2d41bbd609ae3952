//! A local file on a mount of another namespace must not pass for one whose direct I/O pins no pages.

use std::fs::File;
use std::time::Duration;

use coldpool_linux::direct_io::DescriptorDirectory;
use coldpool_linux::spill_directory::create_spill_file;

use crate::pinned_pages::open_direct;
use crate::spill_failures::run_with_disk;
use crate::support::*;

/// The pager scans with this timeout, because it holds its lock.
const PAGER_TIMEOUT: Duration = Duration::ZERO;

#[test]
fn scan_that_cannot_wait_accepts_the_spill_file() -> Result<()> {
    run_with_disk(|disk| {
        let spill_file = create_spill_file(&disk.get_spill_directory())?;
        let (mut service, vm) =
            MockService::start_with_admission(1024, Some(spill_file), MockService::admit_region)?;
        service.reclaim_allowance(1024 * MIB, true)?;
        assert_eq!(DescriptorDirectory::open(PAGER_TIMEOUT)?.find_unpinned_direct_io()?, None);
        vm.verify_all()
    })
}

#[test]
fn scan_that_cannot_wait_accepts_a_file_system_that_an_earlier_scan_identified() -> Result<()> {
    run_with_disk(|disk| {
        let path = disk.get_path().join("image");
        File::create(&path)?;
        let _file = open_direct(&path)?;
        let mut directory = DescriptorDirectory::open(TIMEOUT)?;
        let mut pager_directory = directory.open_with_shared_cache(PAGER_TIMEOUT)?;
        directory.reopen()?;
        pager_directory.reopen()?;
        assert_eq!(directory.find_unpinned_direct_io()?, None);
        assert_eq!(pager_directory.find_unpinned_direct_io()?, None);
        Ok(())
    })
}
