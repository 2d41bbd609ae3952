//! Memory is released before a call that pins it without waiting for faults, and stays unpooled meanwhile.

use anyhow::Result;
use rustix::io::Errno;

use crate::program::{ADVISE, Program, VM_NAME};

const VFIO_SET_IOMMU: u32 = 0x3b66;
const VFIO_IOMMU_MAP_DMA: u32 = 0x3b71;
const IOMMU_IOAS_ALLOC: u32 = 0x3b81;
const IOMMU_IOAS_MAP: u32 = 0x3b85;
const VHOST_SET_OWNER: u32 = 0xaf01;
const VHOST_SCSI_SET_ENDPOINT: u32 = 0x40e8_af40;

#[test]
fn af_xdp_pins_evicted_and_untouched_pages() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("dontneed 4 2; register_umem 2 4; verify 0 4; verify_zeros 4 2; verify 6 10")?;
    pool.wait_for_unpooled_reason(VM_NAME, "AF_XDP")?;
    pool.wait_for_mebibytes(VM_NAME, 12, 4)?;
    program.execute_all("close_device; mprotect 2 4 3")?;
    pool.wait_for_mebibytes(VM_NAME, 16, 0).map(drop)
}

/// The device is `/dev/null` behind a seccomp filter that lets its requests succeed.
#[test]
fn a_dma_device_keeps_present_and_later_ram_unpooled_until_it_is_closed() -> Result<()> {
    for (request, interface) in [
        (VFIO_SET_IOMMU, "VFIO"),
        (VFIO_IOMMU_MAP_DMA, "VFIO"),
        (IOMMU_IOAS_ALLOC, "iommufd"),
        (IOMMU_IOAS_MAP, "iommufd"),
        (VHOST_SET_OWNER, "vDPA"),
        (VHOST_SCSI_SET_ENDPOINT, "vhost-scsi"),
    ] {
        let (mut pool, mut program) = Program::spawn_evicted(ADVISE)?;
        program.execute_all(&format!("open_device; emulate_device; control_device {request}"))?;
        assert!(!program.has_mapping_flag(" um")?, "{request:#x}");
        program.execute_all(&format!("verify 0 16; {ADVISE}"))?;
        pool.wait_for_unpooled_reason(VM_NAME, interface)?;
        pool.wait_for_mebibytes(VM_NAME, 0, 32)?;
        program.execute_all("close_device; munlockall")?;
        pool.wait_for_mebibytes(VM_NAME, 32, 0)?;
    }
    Ok(())
}

#[test]
fn a_vhost_device_other_than_vdpa_leaves_the_memory_evicted() -> Result<()> {
    let (_pool, mut program) = Program::spawn_evicted(ADVISE)?;
    program.execute_all("open_device")?;
    assert_eq!(program.execute(&format!("control_device {VHOST_SET_OWNER}"))?, Errno::NOTTY.raw_os_error());
    assert!(program.measure_mebibytes()? < 8);
    Ok(())
}

#[test]
fn without_memory_a_device_cannot_be_set_up_but_a_dma_mapping_succeeds() -> Result<()> {
    let (mut pool, mut program) = Program::spawn_overcommitted()?;
    pool.service.kill();
    program.execute_all("open_device; emulate_device")?;
    assert_eq!(program.execute(&format!("control_device {VFIO_SET_IOMMU}"))?, Errno::NOMEM.raw_os_error());
    program.execute_all(&format!("verify 0 128; control_device {VFIO_IOMMU_MAP_DMA}"))?;
    assert!(!program.has_mapping_flag(" um")?);
    program.execute_all("verify 0 128")
}
