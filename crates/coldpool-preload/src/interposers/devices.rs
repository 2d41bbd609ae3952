//! The calls that give memory to another userfaultfd, to a device or to a nested guest.
//!
//! VFIO, vDPA, VDUSE and AF_XDP pin pages without being able to wait for a userfaultfd, and get `EFAULT` at a page
//! that is not mapped. `journal/pinned-memory.md` lists the interfaces.

use std::ffi::{c_int, c_ulong, c_void};
use std::ops::Range;

use coldpool_linux::kernel::get_kernel;
use coldpool_linux::kvm::offers_nested_virtualization;
use linux_raw_sys::general::{uffdio_move, uffdio_range};
use linux_raw_sys::ioctl::{
    UFFDIO_REGISTER, UFFDIO_UNREGISTER, VFIO_IOMMU_MAP_DMA, VFIO_SET_IOMMU, VHOST_SCSI_SET_ENDPOINT,
    VHOST_SET_OWNER, VHOST_VDPA_GET_DEVICE_ID,
};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, opcode};

use super::{add_restriction, change_mappings, get_pages, return_integer};
use crate::ALL_ADDRESSES;
use crate::attachment::Shortage;
use crate::process_state::update_attachment;
use crate::range_filter::ADVISED_FILTER;
use crate::restriction::{DescriptorIdentity, Restriction};
use crate::startup::end_startup;

const UFFDIO_MOVE: Opcode = opcode::read_write::<uffdio_move>(0xAA, 0x05);
const IOMMU_IOAS_ALLOC: Opcode = opcode::none(b';', 0x81);
const IOMMU_IOAS_MAP: Opcode = opcode::none(b';', 0x85);
const VDUSE_IOTLB_REG_UMEM: Opcode = opcode::write::<[u64; 6]>(0x81, 0x18);
const KVM_RUN: Opcode = opcode::none(0xAE, 0x80);
const KVM_MEMORY_ENCRYPT_REG_REGION: Opcode = opcode::read::<[u64; 2]>(0xAE, 0xBB);

/// Keeps `addresses` out of the pool while `descriptor` is open.
fn prepare_pinning(
    descriptor: c_int,
    addresses: Range<usize>,
    interface: &str,
    shortage: Shortage,
) -> Result<(), Errno> {
    let descriptor = Some(DescriptorIdentity::read(descriptor).ok_or(Errno::BADF)?);
    add_restriction(
        Restriction { addresses, reason: format!("{interface} pins the memory"), descriptor },
        shortage,
    )
}

fn is_vdpa_device(descriptor: c_int) -> bool {
    let mut device_id = 0_u32;
    let device_id = &raw mut device_id;
    (forward_call!(SYS_ioctl, descriptor, VHOST_VDPA_GET_DEVICE_ID, device_id))().is_ok()
}

#[inline(never)]
#[expect(clippy::cast_possible_truncation, reason = "requests have 32 bits, and addresses fit a usize")]
pub(super) unsafe fn ioctl(descriptor: c_int, request: c_ulong, argument: *mut c_void) -> c_int {
    let call = forward_call!(SYS_ioctl, descriptor, request.cast_signed(), argument);
    // A device can be given any RAM at any time, also through `write`.
    let pin_memory = |interface, shortage| {
        prepare_pinning(descriptor, ALL_ADDRESSES, interface, shortage).and_then(|()| call())
    };
    let release_range = |start: u64, length: u64| {
        change_mappings(get_pages(start as *const c_void, length as usize), Shortage::Overdraw, call)
    };
    return_integer(match request as Opcode {
        // A range can have only one userfaultfd, so the pool yields to postcopy migration and background snapshots.
        UFFDIO_REGISTER | UFFDIO_UNREGISTER if !argument.is_null() => {
            // SAFETY: the argument of both requests starts with a `uffdio_range`.
            let range = unsafe { argument.cast::<uffdio_range>().read_unaligned() };
            let pages = get_pages(range.start as *const c_void, range.len as usize);
            release_range(range.start, range.len).inspect(|_| {
                if request as Opcode == UFFDIO_REGISTER && ADVISED_FILTER.may_overlap(&pages) {
                    update_attachment(|attachment| attachment.begin_yield(&pages));
                }
            })
        }
        UFFDIO_MOVE if !argument.is_null() => {
            // SAFETY: this is the type of the request's argument.
            let request = unsafe { argument.cast::<uffdio_move>().read_unaligned() };
            release_range(request.src, request.len)
        }
        // QEMU survives a failure to set up a device, but not a failure to map RAM for one.
        VFIO_SET_IOMMU => pin_memory("VFIO", Shortage::Fail),
        VFIO_IOMMU_MAP_DMA => pin_memory("VFIO", Shortage::Overdraw),
        IOMMU_IOAS_ALLOC => pin_memory("iommufd", Shortage::Fail),
        IOMMU_IOAS_MAP => pin_memory("iommufd", Shortage::Overdraw),
        VHOST_SET_OWNER if is_vdpa_device(descriptor) => pin_memory("vDPA", Shortage::Fail),
        // The client recognizes this device only by the usual name of its node.
        VHOST_SCSI_SET_ENDPOINT => pin_memory("vhost-scsi", Shortage::Overdraw),
        VDUSE_IOTLB_REG_UMEM => pin_memory("VDUSE", Shortage::Fail),
        KVM_MEMORY_ENCRYPT_REG_REGION => pin_memory("SEV", Shortage::Overdraw),
        KVM_RUN => {
            end_startup();
            call()
        }
        request => call().and_then(|result| {
            // SAFETY: the kernel has accepted the argument.
            if unsafe { offers_nested_virtualization(request, argument) }
                && let Err(cause) = get_kernel().check_nested_virtualization()
            {
                let restriction =
                    Restriction { addresses: ALL_ADDRESSES, reason: cause.to_string(), descriptor: None };
                add_restriction(restriction, Shortage::Overdraw)?;
            }
            Ok(result)
        }),
    })
}

#[unsafe(no_mangle)]
#[expect(clippy::cast_possible_truncation, reason = "addresses fit a usize")]
unsafe extern "C" fn setsockopt(
    descriptor: c_int,
    level: c_int,
    option: c_int,
    value: *const c_void,
    value_length: libc::socklen_t,
) -> c_int {
    let call = forward_call!(SYS_setsockopt, descriptor, level, option, value, value_length);
    if (level, option) == (libc::SOL_TLS, libc::TLS_RX) {
        coldpool_linux::direct_io::report_unpinned_io();
    }
    let is_umem = (level, option) == (libc::SOL_XDP, libc::XDP_UMEM_REG);
    if !is_umem || value.is_null() || (value_length as usize) < size_of::<libc::xdp_umem_reg_v1>() {
        return return_integer(call());
    }
    // SAFETY: every version of the option's value starts with this structure.
    let umem = unsafe { value.cast::<libc::xdp_umem_reg_v1>().read_unaligned() };
    let pages = get_pages(umem.addr as *const c_void, umem.len as usize);
    return_integer(prepare_pinning(descriptor, pages, "AF_XDP", Shortage::Fail).and_then(|()| call()))
}
