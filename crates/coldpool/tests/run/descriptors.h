/* The commands of program.c that open files and devices. */

#include <linux/if_xdp.h>
#include <sched.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>

static int register_umem(char *start, size_t length) {
    struct xdp_umem_reg request = {.addr = (uintptr_t)start, .len = length, .chunk_size = 4096};
    device = socket(AF_XDP, SOCK_RAW, 0);
    return device < 0 ? -1 : setsockopt(device, SOL_XDP, XDP_UMEM_REG, &request, sizeof request);
}

/* Waits in `function` without a timeout, until the next command arrives. */
static int wait_for_input(char *function) {
    struct pollfd input = {.fd = STDIN_FILENO, .events = POLLIN};
    struct epoll_event event = {.events = EPOLLIN};
    int epoll = epoll_create1(0);
    epoll_ctl(epoll, EPOLL_CTL_ADD, STDIN_FILENO, &event);
    int count = strcmp(function, "poll") == 0         ? poll(&input, 1, -1)
                : strcmp(function, "ppoll") == 0      ? ppoll(&input, 1, NULL, NULL)
                : strcmp(function, "epoll_wait") == 0 ? epoll_wait(epoll, &event, 1, -1)
                                                      : epoll_pwait(epoll, &event, 1, -1, NULL);
    return errno = ETIME, count == 1 ? 0 : -1;
}

static int occupied_descriptors[1024], occupied_count;

/* Leaves the process `free_count` descriptors below its limit. */
static int occupy_descriptors(size_t free_count) {
    while (occupied_count < 1024 && (occupied_descriptors[occupied_count] = dup(STDIN_FILENO)) >= 0) occupied_count++;
    while (free_count--) close(occupied_descriptors[--occupied_count]);
    return 0;
}

static int release_descriptors(void) {
    while (occupied_count > 0) close(occupied_descriptors[--occupied_count]);
    return 0;
}

/* Makes every ioctl on `device` succeed without an effect. */
static int emulate_device(void) {
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_ioctl, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, device, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    return install_filter(&(struct sock_fprog){6, instructions});
}

/* Makes every read of as many bytes as the client asks of its userfaultfd fail with EAGAIN, so that faults stay pending. */
static int stall_fault_reads(void) {
    struct sock_filter instructions[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_read, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[2])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 64 * sizeof(struct uffd_msg), 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EAGAIN),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    return install_filter(&(struct sock_fprog){6, instructions});
}

/* Enters an overlayfs, whose direct I/O is not known to pin pages, in a mount namespace of this thread. */
static int mount_overlay(const char *directory) {
    if (unshare(CLONE_NEWNS) < 0 || mount(NULL, "/", NULL, MS_REC | MS_PRIVATE, NULL) < 0 || chdir(directory) < 0) return -1;
    if (mkdir("lower", 0700) < 0 || mkdir("upper", 0700) < 0 || mkdir("work", 0700) < 0 || mknod("upper/disk", 0600, 0) < 0) return -1;
    return mount("overlay", "lower", "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work") < 0 ? -1 : chdir("lower");
}

/* Passes a descriptor for direct I/O to this process, as libvirt does. Fails with EMFILE if it does not arrive. */
static int receive_direct(const char *path) {
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof(int))], byte = 0;
    struct msghdr message = {.msg_iov = &(struct iovec){&byte, 1}, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
    int sockets[2], descriptor = syscall(SYS_openat, AT_FDCWD, path, O_RDWR | O_DIRECT);
    *CMSG_FIRSTHDR(&message) = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
    memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &descriptor, sizeof(int));
    if (socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) < 0 || sendmsg(sockets[0], &message, 0) < 0) return -1;
    if (close(descriptor) < 0 || recvmsg(sockets[1], &message, 0) != 1) return -1;
    errno = EMFILE;
    return CMSG_FIRSTHDR(&message) && !(message.msg_flags & MSG_CTRUNC) ? 0 : -1;
}

/* The shell checks its arguments, some of which are passed on the stack, and its environment. */
static int run_helper_with(const char *function) {
#define ARGUMENTS "sh", "-c", "test \"$* $MARK\" = '1 2 3 4 5 set'", "sh", "1", "2", "3", "4", "5", NULL
    int status;
    pid_t pid = fork();
    if (pid == 0) {
        char *environment[] = {"MARK=set", getenv("LD_PRELOAD") - strlen("LD_PRELOAD="), NULL};
        closefrom(3);
        if (execl("/absent", ARGUMENTS) != -1 || errno != ENOENT) _exit(1);
        if (strcmp(function, "execle") == 0) _exit(execle("/bin/sh", ARGUMENTS, environment));
        setenv("MARK", "set", 1);
        if (strcmp(function, "execl") == 0) _exit(execl("/bin/sh", ARGUMENTS));
        if (strcmp(function, "execlp") == 0) _exit(execlp("sh", ARGUMENTS));
        _exit(posix_spawnp(&pid, "sh", NULL, NULL, (char *[]){ARGUMENTS}, environ) || wait(&status) != pid || status);
    }
    errno = ECHILD;
    return pid > 0 && waitpid(pid, &status, 0) == pid && status == 0 ? 0 : -1;
}

/* Runs a helper as QEMU runs a network script, or with `close_flags` as GLib runs one. */
static int run_helper(int close_flags) {
    int status;
    pid_t pid = fork();
    if (pid == 0) close_range(3, ~0U, close_flags), _exit(execvp("true", (char *[]){"true", NULL}));
    errno = ECHILD;
    return pid > 0 && waitpid(pid, &status, 0) == pid && status == 0 ? 0 : -1;
}
