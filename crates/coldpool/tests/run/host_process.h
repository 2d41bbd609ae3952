/* The commands of program.c that change the state of its process. */

#include <grp.h>
#include <linux/capability.h>
#include <sys/ptrace.h>

/* Becomes nobody, which makes the process non-dumpable, and keeps one capability. */
static int drop_privileges(int capability) {
    enum { NOBODY = 65534 };
    struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2] = {{.effective = 1 << capability, .permitted = 1 << capability}};
    return prctl(PR_SET_KEEPCAPS, 1) < 0 || setuid(NOBODY) < 0 ? -1 : syscall(SYS_capset, &header, sets);
}

static void *cancel_and_protect(void *start) {
    pthread_cancel(pthread_self());
    return (void *)(long)mprotect(start, MIB, PROT_READ);
}

/* mprotect is no cancellation point, so the thread returns its result. */
static int protect_with_pending_cancellation(void *start) {
    pthread_t thread;
    void *result;
    CHECK(pthread_create(&thread, NULL, cancel_and_protect, start) == 0 && pthread_join(thread, &result) == 0);
    return errno = ECANCELED, result ? -1 : 0;
}

static void *report_id_and_wait(void *pipes) {
    int *descriptors = pipes, id = gettid();
    return (void *)(long)(write(descriptors[1], &id, sizeof id) < 0 || read(descriptors[2], &id, 1) < 0);
}

/* A child traces the thread and never waits for it, so the kernel keeps listing it after its join. */
static int join_traced_thread(void) {
    int descriptors[4], id;
    pthread_t thread;
    CHECK(pipe(descriptors) == 0 && pipe(descriptors + 2) == 0 && pthread_create(&thread, NULL, report_id_and_wait, descriptors) == 0);
    CHECK(read(descriptors[0], &id, sizeof id) == sizeof id);
    if (fork() == 0) {
        close(descriptors[1]);
        if (ptrace(PTRACE_SEIZE, id, 0, 0) < 0) kill(getppid(), SIGKILL);
        _exit(write(descriptors[3], "", 1) < 0 || read(descriptors[0], &id, 1) < 0);
    }
    return pthread_join(thread, NULL) ? -1 : 0;
}

/* Only this thread loses its capabilities, and the C library aborts if `setgid` then fails in some threads only. */
static int set_group_without_capabilities(void) {
    struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
    CHECK(prctl(PR_SET_DUMPABLE, 0) == 0 && syscall(SYS_capset, &header, (struct __user_cap_data_struct[2]){0}) == 0);
#define IS_REFUSED(call) ((call) == -1 && errno == EPERM)
    CHECK(IS_REFUSED(setuid(1)) && IS_REFUSED(seteuid(1)) && IS_REFUSED(setreuid(0, 1)) && IS_REFUSED(setresuid(0, 0, 1)));
    CHECK(IS_REFUSED(setegid(1)) && IS_REFUSED(setregid(1, -1)) && IS_REFUSED(setresgid(1, 0, 0)));
    CHECK(IS_REFUSED(setgroups(0, NULL)) && IS_REFUSED(initgroups("root", 0)));
    CHECK(setuid(0) == 0 && setreuid(-1, 0) == 0 && setegid(0) == 0 && setresgid(0, -1, 0) == 0);
    return setgid(1);
}

/* Only this thread keeps its capabilities across the change of uid. */
static int set_group_with_kept_capability(void) {
    CHECK(drop_privileges(CAP_SETGID) == 0);
    return setgid(1);
}
