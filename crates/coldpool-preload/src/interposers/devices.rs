//! The calls that give memory to a device, and the dispatch of every `ioctl`.
//!
//! VFIO, vDPA, VDUSE and AF_XDP pin pages without being able to wait for a userfaultfd, and get `EFAULT` at a page
//! that is not mapped. `journal/pinned-memory.md` lists the interfaces.

use std::ffi::{c_int, c_ulong, c_void};
use std::ops::Range;

use linux_raw_sys::general::{uffdio_move, uffdio_range, uffdio_register};
use linux_raw_sys::ioctl::{
    UFFDIO_REGISTER, UFFDIO_UNREGISTER, VFIO_IOMMU_MAP_DMA, VFIO_SET_IOMMU, VHOST_SCSI_SET_ENDPOINT,
    VHOST_SET_OWNER, VHOST_VDPA_GET_DEVICE_ID,
};
use rustix::io::Errno;
use rustix::ioctl::{Opcode, opcode};

use super::kvm::control_kvm;
use super::userfaultfd::{get_range_pages, register_range};
use super::{add_restriction, change_mappings, get_pages, return_integer};
use crate::ALL_ADDRESSES;
use crate::attachment::Shortage;
use crate::confinement::run_on_delegate;
use crate::restriction::{DescriptorIdentity, Restriction};
use crate::sharing::{Admission, share_for_device};

pub const UDMABUF_REASON: &str = "a display device maps it through udmabuf";

const UFFDIO_MOVE: Opcode = opcode::read_write::<uffdio_move>(0xAA, 0x05);
const IOMMU_IOAS_ALLOC: Opcode = opcode::none(b';', 0x81);
const IOMMU_IOAS_MAP: Opcode = opcode::none(b';', 0x85);
const IOMMU_IOAS_MAP_FILE: Opcode = opcode::none(b';', 0x8F);
const UDMABUF_CREATE: Opcode = opcode::write::<[u64; 3]>(b'u', 0x42);
const UDMABUF_CREATE_LIST: Opcode = opcode::write::<[u32; 2]>(b'u', 0x43);
const VDUSE_IOTLB_REG_UMEM: Opcode = opcode::write::<[u64; 6]>(0x81, 0x18);
const MSHV_SET_GUEST_MEMORY: Opcode = opcode::write::<[u64; 4]>(0xB8, 0x02);
const KVM_MEMORY_ENCRYPT_REG_REGION: Opcode = opcode::read::<[u64; 2]>(0xAE, 0xBB);

/// Keeps `addresses` out of the pool while `descriptor` is open.
fn prepare_pinning(
    descriptor: c_int,
    addresses: Range<usize>,
    interface: &str,
    shortage: Shortage,
) -> Result<(), Errno> {
    run_on_delegate(|| {
        let descriptor = Some(DescriptorIdentity::read(descriptor).ok_or(Errno::BADF)?);
        add_restriction(
            Restriction { addresses, reason: format!("{interface} pins the memory"), descriptor },
            shortage,
        )
    })
}

fn is_vdpa_device(descriptor: c_int) -> bool {
    let mut device_id = 0_u32;
    let device_id = &raw mut device_id;
    (forward_call!(SYS_ioctl, descriptor, VHOST_VDPA_GET_DEVICE_ID, device_id))().is_ok()
}

#[inline(never)]
#[expect(clippy::cast_possible_truncation, reason = "requests have 32 bits")]
pub(super) unsafe fn ioctl(descriptor: c_int, request: c_ulong, argument: *mut c_void) -> c_int {
    let call = forward_call!(SYS_ioctl, descriptor, request.cast_signed(), argument);
    // A device can be given any RAM at any time, also through `write`.
    let pin_memory = |interface, shortage| {
        prepare_pinning(descriptor, ALL_ADDRESSES, interface, shortage).and_then(|()| call())
    };
    let release_range =
        |start, length| change_mappings(get_range_pages(start, length), Shortage::Overdraw, call);
    return_integer(match request as Opcode {
        UFFDIO_REGISTER if !argument.is_null() => {
            // SAFETY: this is the type of the request's argument.
            register_range(unsafe { argument.cast::<uffdio_register>().read_unaligned() }, call)
        }
        UFFDIO_UNREGISTER if !argument.is_null() => {
            // SAFETY: this is the type of the request's argument.
            let range = unsafe { argument.cast::<uffdio_range>().read_unaligned() };
            release_range(range.start, range.len)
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
        IOMMU_IOAS_MAP | IOMMU_IOAS_MAP_FILE => pin_memory("iommufd", Shortage::Overdraw),
        UDMABUF_CREATE | UDMABUF_CREATE_LIST => {
            share_for_device(UDMABUF_REASON, Admission::Overdrawn).and_then(|()| call())
        }
        VHOST_SET_OWNER if run_on_delegate(|| is_vdpa_device(descriptor)) => {
            pin_memory("vDPA", Shortage::Fail)
        }
        // The client recognizes this device only by the usual name of its node.
        VHOST_SCSI_SET_ENDPOINT => pin_memory("vhost-scsi", Shortage::Overdraw),
        VDUSE_IOTLB_REG_UMEM => pin_memory("VDUSE", Shortage::Fail),
        KVM_MEMORY_ENCRYPT_REG_REGION => pin_memory("SEV", Shortage::Overdraw),
        MSHV_SET_GUEST_MEMORY => pin_memory("MSHV", Shortage::Overdraw),
        // SAFETY: the program passes `argument` to the kernel for this request.
        request => unsafe { control_kvm(descriptor, request, argument, call) },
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
