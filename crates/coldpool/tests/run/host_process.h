/* The commands of program.c that change the state of its process. */

#include <linux/capability.h>

/* Becomes nobody, which makes the process non-dumpable, and keeps the capability for a userfaultfd. */
static int drop_privileges(void) {
    enum { NOBODY = 65534 };
    struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
    struct __user_cap_data_struct sets[2] = {{.effective = 1 << CAP_SYS_PTRACE, .permitted = 1 << CAP_SYS_PTRACE}};
    return prctl(PR_SET_KEEPCAPS, 1) < 0 || setuid(NOBODY) < 0 ? -1 : syscall(SYS_capset, &header, sets);
}

/* Only this thread loses its capabilities, and the C library aborts if `setgid` then fails in some threads only. */
static int set_group_without_capabilities(void) {
    struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
    CHECK(prctl(PR_SET_DUMPABLE, 0) == 0 && syscall(SYS_capset, &header, (struct __user_cap_data_struct[2]){0}) == 0);
    return setgid(1);
}
