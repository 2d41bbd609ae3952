# Eviction could lose a guest's state that is not the content of its pages

Found in the source of Linux 6.12 and 7.2 and of QEMU 11.2. None of it was reproduced, for lack of the hardware.

## Symptom

KVM holds the GHCB of an SEV-SNP guest by a plain reference until the next entry, and then writes it, so a move in between loses the write. An evicted page of an arm64 guest with MTE
returns without its tags.

## Cause

The library knew SEV by `KVM_MEMORY_ENCRYPT_REG_REGION`, which QEMU omits for SNP and TDX. Nothing looked for MTE.

## Fix

These calls restore all RAM and keep it out of the pool. The list comes from QEMU's confidential guest types, its callers of `ram_block_discard_disable`, and its accelerators.

| Guest | Call | Why |
|---|---|---|
| SEV, SEV-ES, SEV-SNP, TDX | `KVM_MEMORY_ENCRYPT_OP`, unless its argument is null | See above. `query-sev-capabilities` makes the null call in any guest |
| arm64 with MTE | `KVM_ENABLE_CAP` of `KVM_CAP_ARM_MTE` | See above |
| pKVM, and realms as proposed for Linux | `KVM_CREATE_VM` with bit 31 or 30 | `pkvm_mem_abort` pins each page with `pin_user_pages`, which [cannot wait](../pinned-memory.md) |
| POWER with PEF | `KVM_ENABLE_CAP` of `KVM_CAP_PPC_SECURE_GUEST` | The ultravisor takes over the pages. Declined as a precaution |
| s390 | `KVM_CREATE_VM` | Storage keys belong to page frames, and the kernel turns KSM off for them. A guest enables them without a call of its VMM. This also covers protected virtualization. Declined as a precaution, and never compiled |
| MSHV | `MSHV_SET_GUEST_MEMORY` | `mshv_region_pin` pins all RAM, so nothing could be spilled |

Declining at every `KVM_CAP_ARM_MTE` would have been wrong. On a host with MTE, QEMU enables it in a scratch VM to read the CPU's features, whatever the guest uses
(`kvm_arm_create_scratch_host_vcpu`). So in a VM after the process's first, MTE counts only once that VM has a memory slot.

Nitro enclaves need hugetlb pages, and SGX's EPC is a device mapping, so both were unpooled already. Private memory in a `guest_memfd` is never advised; the charge of the shared
backend of the same size stands for it.

## Cost

Such guests save nothing. A VMM that links the client must not register their RAM; nothing checks that.

## Tests

`tests/run/guest_state.rs` makes the calls on `/dev/null`, behind a seccomp filter that lets them succeed.
