/* The commands of program.c that stand in for Firecracker and Cloud Hypervisor. */

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define ALLOW_IF(name, index, value) \
    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##name, 0, 4), LOAD(args[index]), BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, 1), \
    BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW), LOAD(nr)

/* Confines the calling thread to the commands' own calls, and to the two that every thread of those VMMs may make. */
static int confine_thread(char *function) {
    struct sock_filter instructions[] = {
        LOAD(nr),
        ALLOW(rt_sigprocmask), ALLOW_IF(futex, 1, FUTEX_WAIT_PRIVATE), ALLOW_IF(futex, 1, FUTEX_WAKE_PRIVATE),
        ALLOW_IF(futex, 1, FUTEX_WAIT_BITSET_PRIVATE),
        ALLOW_IF(read, 0, 0), ALLOW_IF(write, 0, 0), ALLOW_IF(lseek, 0, 0), ALLOW_IF(fstat, 0, 0), ALLOW_IF(newfstatat, 0, 0),
        ALLOW(brk), ALLOW(munmap), ALLOW(mincore), ALLOW(openat), ALLOW(exit_group), ALLOW_IF(ioctl, 0, 900),
        ALLOW_IF(mmap, 3, PRIVATE), ALLOW_IF(mmap, 3, PRIVATE | MAP_FIXED),
        ALLOW_IF(mprotect, 2, PROT_NONE), ALLOW_IF(mprotect, 2, READ_WRITE),
        ALLOW_IF(madvise, 2, MADV_DONTNEED), ALLOW_IF(madvise, 2, MADV_HUGEPAGE),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
    };
    struct sock_fprog filter = {sizeof instructions / sizeof *instructions, instructions};
    CHECK(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    return strcmp(function, "prctl") == 0 ? prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)
                                          : syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &filter);
}

/* KVM_SET_USER_MEMORY_REGION */
static int add_slot(char *start, size_t length, uint64_t flags) {
    return ioctl(device, _IOW(0xAE, 0x46, uint64_t[4]), (uint64_t[4]){flags << 32, 0, length, (uintptr_t)start});
}

static int map_device_file(void) {
    FILE *file = tmpfile();
    CHECK(ftruncate(fileno(file), size) == 0);
    return (memory = mmap(NULL, size, READ_WRITE, MAP_SHARED, fileno(file), 0)) == MAP_FAILED ? -1 : 0;
}

/* A diff snapshot of Firecracker has only the pages that this call reports. */
static int check_resident(char *start, size_t length) {
    static unsigned char vector[64 * MIB / 4096];
    CHECK(length <= 64 * MIB && mincore(start, length, vector) == 0);
    return errno = ENODATA, memchr(vector, 0, length / 4096) ? -1 : 0;
}

/* With `is_check`, compares instead. */
static int fill_randomly(char *start, size_t length, int is_check) {
    uint64_t state = 1;
    for (uint64_t *word = (uint64_t *)start; word < (uint64_t *)(start + length); word++) {
        state ^= state << 13, state ^= state >> 7, state ^= state << 17;
        if (!is_check) *word = state;
        if (*word != state) return errno = EBADMSG, -1;
    }
    return 0;
}
