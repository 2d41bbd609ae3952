//! The requests to KVM that give it memory, and those that rule out pooling, because the guest has state that eviction would lose.
//! `journal/bugs/state-outside-the-pages.md` lists them.

use std::ffi::{c_int, c_long, c_void};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use coldpool_linux::kernel::get_kernel;
use coldpool_linux::kvm::offers_nested_virtualization;
use rustix::io::Errno;
use rustix::ioctl::{Opcode, opcode};

use super::userfaultfd::{end_expected_postcopy, get_range_pages};
use super::{CallResult, add_restriction};
use crate::ALL_ADDRESSES;
use crate::attachment::Shortage;
use crate::confinement::run_on_delegate;
use crate::memory_slots::advise_slot;
use crate::process_state::retry_registration_thread;
use crate::restriction::Restriction;
use crate::startup::end_startup;

const KVMIO: u8 = 0xAE;
const KVM_CREATE_VM: Opcode = opcode::none(KVMIO, 0x01);
const KVM_SET_USER_MEMORY_REGION: Opcode = opcode::write::<[u64; 4]>(KVMIO, 0x46);
const KVM_SET_USER_MEMORY_REGION2: Opcode = opcode::write::<[u64; 20]>(KVMIO, 0x49);
const KVM_RUN: Opcode = opcode::none(KVMIO, 0x80);
const KVM_ENABLE_CAP: Opcode = opcode::write::<[u64; 13]>(KVMIO, 0xA3);
const KVM_MEMORY_ENCRYPT_OP: Opcode = opcode::read_write::<c_long>(KVMIO, 0xBA);
const KVM_CAP_PPC_SECURE_GUEST: u32 = 181;
const KVM_CAP_ARM_MTE: u32 = 205;
/// `KVM_VM_TYPE_ARM_PROTECTED`, and the bit below it for realms. The VM types of other architectures are small numbers.
const ARM_CONFIDENTIAL_TYPES: usize = 0b11 << 30;

const KVM_MEM_READONLY: u32 = 2;

/// A `kvm_userspace_memory_region`.
#[repr(C)]
struct MemorySlot {
    _index: u32,
    flags: u32,
    _guest_address: u64,
    size: u64,
    host_address: u64,
}

const MTE_REASON: &str = "the guest uses MTE, whose memory tags eviction would lose";

static HAS_VM: AtomicBool = AtomicBool::new(false);
/// The VMs after the first that have no memory, each with whether it has MTE. QEMU enables MTE in such a VM to probe
/// the host's CPU, whatever its guest uses.
static SCRATCH_VMS: Mutex<Vec<(c_int, bool)>> = Mutex::new(Vec::new());

pub fn has_kvm_vm() -> bool {
    HAS_VM.load(Ordering::Relaxed)
}

fn update_scratch_vms<T>(update: impl FnOnce(&mut Vec<(c_int, bool)>) -> T) -> T {
    update(&mut SCRATCH_VMS.lock().expect("a panic under the lock aborts the process"))
}

/// Keeps all present and later memory out of the pool.
fn decline_pooling(reason: impl ToString) -> Result<(), Errno> {
    run_on_delegate(|| {
        let restriction =
            Restriction { addresses: ALL_ADDRESSES, reason: reason.to_string(), descriptor: None };
        add_restriction(restriction, Shortage::Overdraw)
    })
}

/// Returns why the guest cannot be pooled once `request` has been made.
///
/// # Safety
/// `argument` is null or valid for `request`.
unsafe fn find_obstacle(descriptor: c_int, request: Opcode, argument: *const c_void) -> Option<&'static str> {
    match request {
        // A guest starts to use them without any call of its VMM.
        KVM_CREATE_VM if cfg!(target_arch = "s390x") => {
            Some("eviction does not save the storage keys of an s390 guest")
        }
        KVM_CREATE_VM if argument.addr() & ARM_CONFIDENTIAL_TYPES != 0 => {
            Some("the guest is confidential (pKVM or CCA), and KVM pins its memory")
        }
        // With a null argument, the request only asks whether the host supports SEV.
        KVM_MEMORY_ENCRYPT_OP if !argument.is_null() => {
            Some("the guest is confidential (SEV, SEV-SNP or TDX), and eviction could lose KVM's writes")
        }
        // SAFETY: a `kvm_enable_cap` starts with the capability.
        KVM_ENABLE_CAP if !argument.is_null() => match unsafe { argument.cast::<u32>().read_unaligned() } {
            KVM_CAP_PPC_SECURE_GUEST => {
                Some("the guest is confidential (PEF), and the ultravisor owns its memory")
            }
            KVM_CAP_ARM_MTE => update_scratch_vms(|vms| match vms.iter_mut().find(|vm| vm.0 == descriptor) {
                Some((_, has_mte)) => {
                    *has_mte = true;
                    None
                }
                None => Some(MTE_REASON),
            }),
            _ => None,
        },
        KVM_SET_USER_MEMORY_REGION | KVM_SET_USER_MEMORY_REGION2 => update_scratch_vms(|vms| {
            let (_, has_mte) = vms.swap_remove(vms.iter().position(|vm| vm.0 == descriptor)?);
            has_mte.then_some(MTE_REASON)
        }),
        _ => None,
    }
}

/// Makes an `ioctl` that may be one of KVM's.
///
/// # Safety
/// `argument` is null or valid for `request`.
pub unsafe fn control_kvm(
    descriptor: c_int,
    request: Opcode,
    argument: *const c_void,
    call: impl FnOnce() -> CallResult,
) -> CallResult {
    if request == KVM_RUN {
        end_startup();
        end_expected_postcopy();
        retry_registration_thread();
        return call();
    }
    // SAFETY: this function has the same contract.
    unsafe { find_obstacle(descriptor, request, argument) }.map_or(Ok(()), decline_pooling)?;
    let result = call()?;
    if request == KVM_CREATE_VM
        && HAS_VM.swap(true, Ordering::Relaxed)
        && let Ok(vm_descriptor) = c_int::try_from(result)
    {
        update_scratch_vms(|vms| {
            vms.retain(|vm| vm.0 != vm_descriptor);
            vms.push((vm_descriptor, false));
        });
    }
    if matches!(request, KVM_SET_USER_MEMORY_REGION | KVM_SET_USER_MEMORY_REGION2) && !argument.is_null() {
        // SAFETY: the arguments of both requests start with these fields.
        let slot = unsafe { argument.cast::<MemorySlot>().read_unaligned() };
        if slot.flags & KVM_MEM_READONLY == 0 {
            advise_slot(&get_range_pages(slot.host_address, slot.size));
        }
    }
    // SAFETY: the kernel has accepted the argument.
    if unsafe { offers_nested_virtualization(request, argument) }
        && let Err(cause) = get_kernel().check_nested_virtualization()
    {
        decline_pooling(cause)?;
    }
    Ok(result)
}
