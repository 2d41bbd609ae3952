/* A KVM guest of one vCPU for program.c. It copies memory, so that KVM takes the faults on both sides. */

#include <linux/kvm.h>

/* Guest layout: three levels of page tables and the code in the first 2 MiB, then the caller's memory. */
enum { CODE_ADDRESS = 0x3000, RAM_ADDRESS = 2 << 20, EXIT_ADDRESS = 256 << 20 };

/* Copies `length` bytes between two offsets of `ram` with guest instructions. */
static int copy_with_vcpu(char *ram, size_t ram_size, size_t destination, size_t source, size_t length) {
    static int vcpu = -1;
    static struct kvm_run *run;
    if (vcpu < 0) {
        int kvm = open("/dev/kvm", O_RDWR), vm = ioctl(kvm, KVM_CREATE_VM, 0);
        uint64_t *low = mmap(NULL, RAM_ADDRESS, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
        /* An identity map of 2 MiB pages: present, writable and accessible in user mode. */
        low[0] = 0x1000 | 7;
        low[512] = 0x2000 | 7;
        for (uint64_t index = 0; index < 512; index++) low[1024 + index] = index << 21 | 0x87;
        /* rep movsb; mov %al, (%rbx), which exits to the host; jmp to the start */
        memcpy((char *)low + CODE_ADDRESS, "\xf3\xa4\x88\x03\xeb\xfa", 6);
        struct kvm_userspace_memory_region slots[] = {
            {0, 0, 0, RAM_ADDRESS, (uintptr_t)low},
            {1, 0, RAM_ADDRESS, ram_size, (uintptr_t)ram},
        };
        if (ioctl(vm, KVM_SET_USER_MEMORY_REGION, &slots[0]) || ioctl(vm, KVM_SET_USER_MEMORY_REGION, &slots[1])) return -1;
        vcpu = ioctl(vm, KVM_CREATE_VCPU, 0);
        static struct { struct kvm_cpuid2 header; struct kvm_cpuid_entry2 entries[256]; } cpuid = {.header.nent = 256};
        struct kvm_sregs special;
        if (ioctl(kvm, KVM_GET_SUPPORTED_CPUID, &cpuid) || ioctl(vcpu, KVM_SET_CPUID2, &cpuid)) return -1;
        if (ioctl(vcpu, KVM_GET_SREGS, &special)) return -1;
        /* 64-bit user mode, which also runs natively where KVM has no hardware support. */
        special.cs = (struct kvm_segment){0, ~0u, 0x33, .type = 11, .present = 1, .dpl = 3, .s = 1, .l = 1, .g = 1};
        special.ss = (struct kvm_segment){0, ~0u, 0x2b, .type = 3, .present = 1, .dpl = 3, .db = 1, .s = 1, .g = 1};
        special.cr0 = 0x80000033, special.cr3 = 0, special.cr4 = 0x20, special.efer = 0x500;
        if (ioctl(vcpu, KVM_SET_SREGS, &special)) return -1;
        run = mmap(NULL, sizeof *run, PROT_READ | PROT_WRITE, MAP_SHARED, vcpu, 0);
    }
    /* The previous exit's store completes here, so that it cannot disturb the new registers. */
    run->immediate_exit = 1;
    ioctl(vcpu, KVM_RUN, 0);
    run->immediate_exit = 0;
    struct kvm_regs registers = {.rip = CODE_ADDRESS, .rflags = 0x202, .rbx = EXIT_ADDRESS, .rcx = length,
                                 .rsi = RAM_ADDRESS + source, .rdi = RAM_ADDRESS + destination};
    if (ioctl(vcpu, KVM_SET_REGS, &registers) || ioctl(vcpu, KVM_RUN, 0)) return -1;
    errno = EPROTO;
    return run->exit_reason == KVM_EXIT_MMIO && run->mmio.phys_addr == EXIT_ADDRESS ? 0 : -1;
}

/* Gives `vcpu` a CPUID table whose second entry has this `leaf` and `ecx`. */
#define SET_CPUID(request, header_type, entry_type, vcpu, leaf, ecx_value) \
    ioctl(vcpu, request, &(struct { struct header_type header; struct entry_type entries[2]; }){ \
        .header.nent = 2, .entries[1] = {.function = leaf, .ecx = ecx_value}})
