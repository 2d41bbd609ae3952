//! Reads what a VMM tells KVM about its vCPUs.

use std::ffi::c_void;

use rustix::ioctl::{Opcode, opcode};

const KVMIO: u8 = 0xAE;
/// The argument of both requests is an entry count and a padding word, followed by the entries.
type CpuidHeader = [u32; 2];
const KVM_SET_CPUID: Opcode = opcode::write::<CpuidHeader>(KVMIO, 0x8A);
const KVM_SET_CPUID2: Opcode = opcode::write::<CpuidHeader>(KVMIO, 0x90);
/// The CPUID leaves, and the bits of their ECX, that offer VMX and SVM.
const VIRTUALIZATION_FEATURES: [(u32, u32); 2] = [(1, 1 << 5), (0x8000_0001, 1 << 2)];

/// Whether an `ioctl` with this `request` and `argument` offers VMX or SVM to a vCPU. KVM lets no guest enable
/// either otherwise.
///
/// # Safety
/// `argument` is valid for `request`, as it is when KVM has accepted it.
pub unsafe fn offers_nested_virtualization(request: Opcode, argument: *const c_void) -> bool {
    // The layouts of `kvm_cpuid_entry` and `kvm_cpuid_entry2`, which both begin with the leaf.
    let (entry_word_count, ecx_index) = match request {
        KVM_SET_CPUID => (6, 3),
        KVM_SET_CPUID2 => (10, 5),
        _ => return false,
    };
    // SAFETY: the argument has the header, and the number of entries that the header states.
    let read_word = |index: usize| unsafe { argument.cast::<u32>().add(index).read_unaligned() };
    (0..read_word(0) as usize).map(|index| 2 + index * entry_word_count).any(|entry_start| {
        let (leaf, ecx) = (read_word(entry_start), read_word(entry_start + ecx_index));
        VIRTUALIZATION_FEATURES.iter().any(|&(feature_leaf, bit)| leaf == feature_leaf && ecx & bit != 0)
    })
}
