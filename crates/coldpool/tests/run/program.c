/* An unmodified program for `coldpool run`. It reads one command per line from the socket on standard
 * input and answers "errno=N". OFFSET and LENGTH are in MiB within its patterned memory, 16 MiB by default. */

#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <linux/userfaultfd.h>
#include <poll.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#ifdef __x86_64__
#include "kvm.h"
#endif

enum { MIB = 1 << 20, READ_WRITE = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };
enum { HUGETLB = PRIVATE | MAP_HUGETLB | MAP_NORESERVE };

static char *memory;
static size_t size = 16 * MIB;
static uint64_t seed;
static int device = -1;

static uint64_t get_expected_word(char *address) {
    uint64_t index = (uint64_t)(address - memory);
    return index << 32 | (index + seed) * 0x9e3779b97f4a7c15 >> 52;
}

static int fill_memory(void *allocation) {
    if (allocation == MAP_FAILED || allocation == NULL) return -1;
    memory = allocation;
    for (char *address = memory; address < memory + size; address += 8) *(uint64_t *)address = get_expected_word(address);
    return 0;
}

static int verify_range(char *start, size_t length, int expects_zeros) {
    errno = EBADMSG;
    for (char *address = start; address < start + length; address += 8) {
        if (*(uint64_t *)address != (expects_zeros ? 0 : get_expected_word(address))) return -1;
    }
    return 0;
}

static int verify_in_child(char *start, size_t length, int expects_zeros, pid_t pid) {
    int status;
    if (pid == 0) _exit(verify_range(start, length, expects_zeros) != 0);
    if (pid < 0 || waitpid(pid, &status, 0) != pid) return -1;
    errno = WIFSIGNALED(status) ? EFAULT : EBADMSG;
    return status == 0 ? 0 : -1;
}

/* Reads one byte per page, and fails if more than half of the pages made the thread wait for a fault. Each wait is
 * followed by a pause, so that readahead keeps up on a busy machine too. */
static int read_with_readahead(volatile char *start, size_t length) {
    size_t wait_count = 0;
    for (size_t offset = 0; offset < length; offset += 4096) {
        struct rusage before, after;
        getrusage(RUSAGE_THREAD, &before);
        (void)start[offset];
        getrusage(RUSAGE_THREAD, &after);
        if (after.ru_nvcsw > before.ru_nvcsw) wait_count++, usleep(1000);
    }
    errno = ETIME;
    return wait_count <= length / 4096 / 2 ? 0 : -1;
}

static int move_memory(size_t new_length) {
    char *destination = mmap(NULL, new_length, PROT_NONE, PRIVATE, -1, 0);
    memory = mremap(memory, size, new_length, MREMAP_MAYMOVE | MREMAP_FIXED, destination);
    return memory == destination ? 0 : -1;
}

static int register_userfaultfd(char *start, size_t length) {
    int descriptor = device = syscall(SYS_userfaultfd, 0);
    struct uffdio_api api = {.api = UFFD_API};
    struct uffdio_register request = {{(uintptr_t)start, length}, UFFDIO_REGISTER_MODE_MISSING, 0};
    return ioctl(descriptor, UFFDIO_API, &api) < 0 ? -1 : ioctl(descriptor, UFFDIO_REGISTER, &request);
}

/* Makes the calls with which QEMU tests whether the host supports postcopy. */
static int probe_postcopy(void) {
    char *page = mmap(NULL, 4096, READ_WRITE, PRIVATE, -1, 0);
    return munlockall() < 0 || register_userfaultfd(page, 4096) < 0 ? -1 : close(device);
}

static int install_filter(struct sock_fprog *filter) {
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    return syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_TSYNC, filter);
}

static int filter_system_call(uint32_t number, uint32_t action) {
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, action),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    return install_filter(&(struct sock_fprog){4, instructions});
}

/* Allows what a VMM needs to map memory and to run threads. */
static int install_allowlist(void) {
#define ALLOW(name) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_##name, 0, 1), BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        ALLOW(read), ALLOW(write), ALLOW(lseek), ALLOW(fstat), ALLOW(newfstatat), ALLOW(brk), ALLOW(mmap), ALLOW(munmap),
        ALLOW(mprotect), ALLOW(madvise), ALLOW(msync), ALLOW(futex), ALLOW(clone), ALLOW(clone3), ALLOW(rseq), ALLOW(gettid),
        ALLOW(getpid), ALLOW(set_robust_list), ALLOW(rt_sigprocmask), ALLOW(rt_sigaction), ALLOW(prctl), ALLOW(exit_group),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_KILL_PROCESS),
    };
    return install_filter(&(struct sock_fprog){sizeof instructions / sizeof *instructions, instructions});
}

/* Makes every evicted page unrestorable: the client's segments become /dev/zero. */
static int replace_segments(void) {
    int zeros = open("/dev/zero", O_RDONLY);
    for (int descriptor = 3; descriptor < 100; descriptor++) {
        int seals = fcntl(descriptor, F_GET_SEALS);
        if (seals > 0 && seals & F_SEAL_WRITE) dup2(zeros, descriptor);
    }
    return 0;
}

static void survive_sigbus(int number) {
    (void)number;
    _exit(0);
}

#include "descriptors.h"
#include "races.h"
#include "children.h"
#include "deadlocks.h"
#include "futexes.h"
#include "host_process.h"
#include "plain_memory.h"
#include "shared_memory.h"
#include "allowlists.h"

static int execute_command(char *line) {
    char name[32], text[256] = "";
    size_t offset = 0, length = 0;
    int value = 0;
    sscanf(line, "%31s %255s", name, text);
    sscanf(line, "%*s %zu %zu %d", &offset, &length, &value);
    char *start = memory + offset * MIB;
    length *= MIB;
#define COMMAND(command_name, result) if (strcmp(name, command_name) == 0) return (result)
    COMMAND("set_seed", (seed = offset, 0));
    COMMAND("set_size", (size = offset * MIB, 0));
    COMMAND("map_private", fill_memory(mmap(NULL, size, READ_WRITE, PRIVATE, -1, 0)));
    COMMAND("map_shared", fill_memory(mmap(NULL, size, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)));
    /* Not filled, since the host may have no huge page to give. */
    COMMAND("map_hugetlb", (memory = mmap(NULL, size, READ_WRITE, HUGETLB, -1, 0)) == MAP_FAILED ? -1 : 0);
    COMMAND("allocate", fill_memory(aligned_alloc(4096, size)));
    COMMAND("fill", fill_memory(memory));
    COMMAND("exit", (_exit(0), 0));
    COMMAND("execute_cat", execlp("cat", "cat", NULL));
    COMMAND("stall_fault_reads", stall_fault_reads());
    COMMAND("free", (free(memory), 0));
    COMMAND("realloc", (memory = realloc(memory, 2 * size)) ? 0 : -1);
    COMMAND("verify", verify_range(start, length, 0));
    COMMAND("verify_zeros", verify_range(start, length, 1));
    COMMAND("verify_in_child", verify_in_child(start, length, 0, fork()));
    COMMAND("verify_zeros_in_child", verify_in_child(start, length, 1, fork()));
    COMMAND("verify_in_unseen_child", verify_in_child(memory, size, 0, call_kernel(SYS_clone, SIGCHLD, NULL, NULL, NULL, NULL)));
    COMMAND("read_with_readahead", read_with_readahead(start, length));
    COMMAND("mergeable", madvise(start, length, MADV_MERGEABLE));
    COMMAND("mergeable_unaligned", madvise(start + 1, length, MADV_MERGEABLE));
    COMMAND("unmergeable", madvise(start, length, MADV_UNMERGEABLE));
    COMMAND("hugepage", madvise(start, length, MADV_HUGEPAGE));
    COMMAND("dontfork", madvise(start, length, MADV_DONTFORK));
    COMMAND("dontneed", madvise(start, length, MADV_DONTNEED));
    COMMAND("free_lazily", madvise(start, length, MADV_FREE));
    COMMAND("munmap", munmap(start, length));
    COMMAND("munmap_unaligned", munmap(start + 1, length));
    COMMAND("map_fixed", mmap(start, length, READ_WRITE, PRIVATE | MAP_FIXED, -1, 0) == start ? 0 : -1);
    COMMAND("map_fixed_bad_file", mmap(start, length, READ_WRITE, MAP_PRIVATE | MAP_FIXED, -1, 0) == start ? 0 : -1);
    COMMAND("move_and_grow", move_memory(2 * size));
    COMMAND("mprotect", mprotect(start, length, value));
    COMMAND("mlock", mlock(start, length));
    COMMAND("mlockall", mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT));
    COMMAND("munlock", munlock(start, length));
    COMMAND("munlockall", munlockall());
    COMMAND("register_userfaultfd", register_userfaultfd(start, length));
    COMMAND("probe_postcopy", probe_postcopy());
    COMMAND("daemonize", daemon(1, 1));
    COMMAND("chroot", chroot(text) < 0 ? -1 : chdir("/"));
    COMMAND("access", access(text, F_OK));
    COMMAND("open_to_read", open(text, O_RDONLY));
    COMMAND("deny_userfaultfd", filter_system_call(SYS_userfaultfd, SECCOMP_RET_ERRNO | EPERM));
    COMMAND("install_allowlist", install_allowlist());
    COMMAND("forbid_unshare", filter_system_call(SYS_unshare, SECCOMP_RET_KILL_PROCESS));
    COMMAND("replace_segments", (signal(SIGBUS, survive_sigbus), replace_segments()));
    COMMAND("register_umem", register_umem(start, length));
    /* Above the descriptors of the library, which must never get the number that `emulate_device` filters. */
    COMMAND("open_device", device = dup2(open("/dev/null", O_RDWR), 900));
    COMMAND("emulate_device", emulate_device());
    COMMAND("control_device", ioctl(device, offset, text));
    COMMAND("control_with_structure", ioctl(offset, length / MIB, (int[64]){value}));
    COMMAND("control_with_value", ioctl(offset, length / MIB, (unsigned long)(unsigned)value));
    COMMAND("close_device", close(device));
    COMMAND("mount_overlay", mount_overlay(text));
    COMMAND("open", open(text, O_RDWR));
    COMMAND("open_direct", open(text, O_RDWR | O_DIRECT));
    COMMAND("set_direct", fcntl(open(text, O_RDWR), F_SETFL, O_DIRECT));
    COMMAND("receive_direct", receive_direct(text));
    COMMAND("run_helper", run_helper(offset));
    COMMAND("run_shell", system("true") ? -1 : 0);
    COMMAND("run_shell_with_pipe", pclose(popen("true", "r")) ? -1 : 0);
    COMMAND("advise_process", advise_process(start, length, value));
    COMMAND("advise_by_ring", advise_by_ring(start, length, value));
    COMMAND("advise_by_posix", (errno = posix_madvise(start, length, value)) ? -1 : 0);
    COMMAND("change_small_ranges", change_small_ranges(text, memory, strcmp(text, "mprotect") ? 700 : 120));
    COMMAND("exclude_small_ranges", change_small_ranges("dontfork", memory + size / 2, value));
    COMMAND("run_helper_with", run_helper_with(text));
    COMMAND("prepare_race", prepare_race(offset));
    COMMAND("run_race", run_race());
    COMMAND("map_untouched", (memory = mmap(NULL, size, READ_WRITE, PRIVATE, -1, 0)) == MAP_FAILED ? -1 : 0);
    COMMAND("map_shared_untouched", (memory = mmap(NULL, size, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) == MAP_FAILED ? -1 : 0);
    COMMAND("without_heap", execute_without_heap(strstr(line, text)));
    COMMAND("sleep", sleep(offset));
    COMMAND("ppoll", ppoll(NULL, 0, &(struct timespec){0}, NULL));
    COMMAND("wait_for_input", wait_for_input(text));
    COMMAND("ppoll_in_library", ((int (*)(void))dlsym(dlopen(text, RTLD_NOW), "poll_once"))());
    COMMAND("reclaim", call_kernel(SYS_madvise, memory, size, MADV_DONTNEED));
    COMMAND("clear", (memset(memory, 0, size), 0));
    COMMAND("preallocate", madvise(memory, size, MADV_POPULATE_WRITE));
    COMMAND("run_child", run_child(text));
    COMMAND("clone3_at", syscall(SYS_clone3, (long)offset, 64L));
    COMMAND("leave_child", leave_child());
    COMMAND("continue_in_child", continue_in_child());
    COMMAND("unshare_thread", unshare(CLONE_THREAD));
    COMMAND("unshare_in_new_session", unshare_in_new_session(CLONE_THREAD));
    COMMAND("spawn_on_small_stack", spawn_on_small_stack());
    COMMAND("check_no_child", waitpid(-1, NULL, WNOHANG) < 0 ? 0 : (errno = EEXIST, -1));
    COMMAND("setsid", setsid());
    COMMAND("verify_in_threads", verify_in_threads());
    COMMAND("add_fork_handlers", add_fork_handlers());
    COMMAND("add_pooling_fork_handler", -pthread_atfork(NULL, NULL, pool_memory_in_child));
    COMMAND("split_memory", split_memory(offset));
    COMMAND("unmap_during_signals", unmap_during_signals(start, length));
    COMMAND("serve_own_faults", serve_own_faults(start, length));
    COMMAND("fill_standard_error", fill_standard_error());
    COMMAND("close_standard_error", close(STDERR_FILENO));
    COMMAND("reopen_standard_error", (errno = EBUSY, open("/dev/null", O_WRONLY) == STDERR_FILENO ? 0 : -1));
    COMMAND("exit_thread", (pthread_exit(NULL), 0));
    COMMAND("cancel_and_protect", protect_with_pending_cancellation(start));
    COMMAND("clearenv", clearenv());
    COMMAND("closefrom", (closefrom(3), 0));
    COMMAND("occupy_descriptors", occupy_descriptors(offset));
    COMMAND("release_descriptors", release_descriptors());
    COMMAND("join_traced_thread", join_traced_thread());
    COMMAND("drop_privileges", drop_privileges(CAP_SYS_PTRACE));
    COMMAND("set_group_with_kept_capability", set_group_with_kept_capability());
    COMMAND("set_group_without_capabilities", set_group_without_capabilities());
    COMMAND("duplicate_pagemap", duplicate_pagemap());
    COMMAND("check_duplicate", check_duplicate());
    COMMAND("pin_buffer", pin_buffer(start, length));
    COMMAND("read_into_buffer", read_into_buffer(start, length));
    COMMAND("map_arena", fill_memory(mmap(arena, size, READ_WRITE, FIXED, -1, 0)));
    COMMAND("disable_huge_pages", prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0));
    COMMAND("map_break", map_break());
    COMMAND("replace_memory", replace_memory(text));
    COMMAND("check_populated", check_populated(start, length, value));
    COMMAND("move_to_arena", move_to_arena(strcmp(text, "unseen") == 0 ? call_kernel : syscall));
    COMMAND("fail_to_replace", fail_to_replace(strcmp(text, "unseen") == 0 ? call_kernel : syscall));
    COMMAND("move_repeatedly", move_repeatedly());
    COMMAND("read_source_during_move", read_source_during_move());
    COMMAND("shrink_in_place", call_kernel(SYS_mremap, memory, 2 * size, size, 0L) == (long)memory ? 0 : -1);
    COMMAND("grow_in_place", call_kernel(SYS_mremap, memory, size, 2 * size, 0L) == (long)memory ? 0 : -1);
    COMMAND("find_absent_page", find_absent_page());
    COMMAND("increment_futex", increment_futex(start));
    COMMAND("lock_pi_futex", syscall(SYS_futex, start, FUTEX_LOCK_PI_PRIVATE, 0, NULL));
    COMMAND("create_robust_mutex", create_robust_mutex(start));
    COMMAND("lock_mutex", lock_mutex(start));
    COMMAND("lock_robust_mutex", create_robust_mutex(start) < 0 ? -1 : lock_mutex(start));
    COMMAND("recover_robust_mutex", recover_robust_mutex(start));
    COMMAND("grow", (memory = mremap(memory, size, 2 * size, MREMAP_MAYMOVE)) == MAP_FAILED ? -1 : 0);
    COMMAND("confine_thread", confine_thread(text));
    COMMAND("fill_randomly", fill_randomly(start, length, value));
    COMMAND("add_slot", add_slot(start, length, value));
    COMMAND("map_device_file", map_device_file());
    COMMAND("check_resident", check_resident(start, length));
    COMMAND("map_backend", map_backend(text));
    COMMAND("export", export_backend(text));
    COMMAND("verify_peer", verify_peer(start));
    COMMAND("punch_hole", punch_hole(start, length));
    COMMAND("punch_unaligned_hole", punch_unaligned_hole());
    COMMAND("bind_to_first_node", bind_to_first_node(start, length));
    COMMAND("check_file_policy", check_file_policy(offset * MIB, value));
    COMMAND("reference_page", reference_page(start, value));
    COMMAND("check_unreferenced", (errno = EBUSY, is_referenced ? -1 : 0));
    COMMAND("unpin_buffer", syscall(SYS_io_uring_register, ring, IORING_UNREGISTER_BUFFERS, NULL, 0));
    COMMAND("overlap_pins", overlap_pins(start));
    COMMAND("await_pins", await_pins());
    COMMAND("start_load", start_load(text));
    COMMAND("stop_load", stop_load());
#ifdef __x86_64__
    COMMAND("copy_with_vcpu", copy_with_vcpu(memory, size, (size_t)value * MIB, offset * MIB, length));
    COMMAND("set_cpuid", SET_CPUID(KVM_SET_CPUID, kvm_cpuid, kvm_cpuid_entry, device, offset, length / MIB));
    COMMAND("set_cpuid2", SET_CPUID(KVM_SET_CPUID2, kvm_cpuid2, kvm_cpuid_entry2, device, offset, length / MIB));
#endif
    errno = ENOSYS;
    return -1;
}

int main(void) {
    char line[512];
    while (fgets(line, sizeof line, stdin)) dprintf(STDIN_FILENO, "errno=%d\n", execute_command(line) < 0 ? errno : 0);
    return 0;
}
