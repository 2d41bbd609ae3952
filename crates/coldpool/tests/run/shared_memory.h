/* The commands of program.c that create a memory backend as QEMU does, and hand it to a peer. */

#include <linux/aio_abi.h>
#include <linux/mempolicy.h>

static int backend_descriptor = -1;

static int map_backend(char *option) {
    backend_descriptor = memfd_create("memory-backend-memfd", MFD_CLOEXEC | MFD_ALLOW_SEALING);
    CHECK(ftruncate(backend_descriptor, size) == 0);
    CHECK(fcntl(backend_descriptor, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) == 0);
    char *reservation = mmap(NULL, size + 4096, PROT_NONE, PRIVATE, -1, 0);
    CHECK((memory = mmap(reservation, size, READ_WRITE, MAP_SHARED | MAP_FIXED, backend_descriptor, 0)) == reservation);
    if (strcmp(option, "base_pages") != 0) madvise(memory, size, MADV_HUGEPAGE);
    CHECK(strcmp(option, "inherited") == 0 || madvise(memory, size, MADV_DONTFORK) == 0);
    return strcmp(option, "unadvised") == 0 ? 0 : madvise(memory, size, MADV_MERGEABLE);
}

/* A child maps the file by a call that the library cannot see. It must find the pattern from `start` on, and zeros
 * before. Its write must then show in the memory. */
static int verify_peer(char *start) {
    int status;
    pid_t pid = call_kernel(SYS_clone, SIGCHLD, NULL, NULL, NULL, NULL);
    if (pid == 0) {
        char *mapping = (char *)call_kernel(SYS_mmap, NULL, size, (long)READ_WRITE, (long)MAP_SHARED, (long)backend_descriptor, 0L);
        if (mapping == MAP_FAILED) _exit(errno);
        for (size_t offset = 0; offset < size; offset += 8) {
            if (*(uint64_t *)(mapping + offset) != (memory + offset < start ? 0 : get_expected_word(memory + offset))) _exit(EBADMSG);
        }
        mapping[size - 1] ^= 1;
        _exit(0);
    }
    CHECK(waitpid(pid, &status, 0) == pid);
    if (status != 0) return errno = WIFEXITED(status) ? WEXITSTATUS(status) : EFAULT, -1;
    memory[size - 1] ^= 1;
    return verify_range(memory + size - 8, 8, 0);
}

/* Afterwards `backend_descriptor` is the descriptor that the receiver got. */
static int send_backend(int descriptor, long (*call)(long, ...)) {
    int sockets[2];
    union { struct cmsghdr header; char bytes[CMSG_SPACE(sizeof(int))]; } control = {{CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS}};
    struct msghdr message = {.msg_iov = &(struct iovec){(char[1]){0}, 1}, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
    memcpy(CMSG_DATA(&control.header), &descriptor, sizeof descriptor);
    CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
    CHECK((call ? call(SYS_sendmsg, (long)sockets[0], &message, 0L) : sendmsg(sockets[0], &message, 0)) == 1);
    CHECK(recvmsg(sockets[1], &message, MSG_CMSG_CLOEXEC) == 1);
    memcpy(&backend_descriptor, CMSG_DATA(&control.header), sizeof descriptor);
    return 0;
}

/* Reads the reply to VHOST_USER_GET_FEATURES. A refusal must leave none of it in the socket. */
static int receive_features(int socket_flags) {
    uint32_t reply[5] = {1, 5, 8};
    int sockets[2];
    CHECK(socketpair(AF_UNIX, SOCK_STREAM | socket_flags, 0, sockets) == 0 && write(sockets[0], reply, sizeof reply) == sizeof reply);
    int error = recvmsg(sockets[1], &(struct msghdr){.msg_iov = &(struct iovec){reply, 12}, .msg_iovlen = 1}, 0) == 12 ? 0 : errno;
    if (recv(sockets[1], reply, sizeof reply, MSG_DONTWAIT) != (error ? -1 : 8)) error = EPROTO;
    return (errno = error) ? -1 : 0;
}

static int export_backend(char *method) {
#define METHOD(name, result) if (strcmp(method, name) == 0) return (result)
    METHOD("vhost_user", receive_features(0));
    METHOD("serial_port", receive_features(SOCK_NONBLOCK));
    METHOD("sendmsg", send_backend(backend_descriptor, NULL));
    METHOD("duplicate", send_backend(dup(backend_descriptor), NULL));
    METHOD("unseen_sendmsg", send_backend(backend_descriptor, call_kernel));
    METHOD("mmap", mmap(NULL, size, PROT_READ, MAP_SHARED, backend_descriptor, 0) == MAP_FAILED ? -1 : 0);
    METHOD("get_seals", fcntl(backend_descriptor, F_GET_SEALS) == (F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) ? 0 : -1);
    METHOD("keep_on_exec", fcntl(backend_descriptor, F_SETFD, 0));
    METHOD("fallocate", fallocate(backend_descriptor, 0, 0, 4096));
    return errno = ENOSYS, -1;
}

static int punch_hole(char *start, size_t length) {
    return fallocate(backend_descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, start - memory, length);
}

static int punch_unaligned_hole(void) {
    CHECK(punch_hole(memory + 4088, 8208) == 0 && verify_range(memory + 4088, 8208, 1) == 0);
    return verify_range(memory, 4088, 0) < 0 ? -1 : verify_range(memory + 12296, 4096, 0);
}

static int bind_to_first_node(char *start, size_t length) {
    return syscall(SYS_mbind, start, length, MPOL_BIND, &(unsigned long){1}, 2, MPOL_MF_STRICT | MPOL_MF_MOVE);
}

/* Checks the policy of the file itself, through a new mapping. */
static int check_file_policy(size_t offset, int expected_mode) {
    int mode;
    char *mapping = mmap(NULL, size, PROT_READ, MAP_SHARED, backend_descriptor, 0);
    CHECK(syscall(SYS_get_mempolicy, &mode, NULL, 0, mapping + offset, MPOL_F_ADDR) == 0);
    return errno = EBADMSG, mode == expected_mode ? 0 : -1;
}

/* Lets a pipe hold a plain reference to the page at `start`, as NFS does, until a thread reads it after `delay_ms`. */
static int reference_descriptors[2];
static atomic_bool is_referenced;

static void *drop_reference(void *delay_ms) {
    usleep(1000 * (long)delay_ms);
    is_referenced = 0;
    return (void *)read(reference_descriptors[0], (char[8]){0}, 8);
}

static int reference_page(char *start, long delay_ms) {
    enum { TLS_LEVEL = 282, TLS_RECEIVE = 2 };
    pthread_t thread;
    /* The attempt tells the library that transfers may take plain references. */
    setsockopt(STDIN_FILENO, TLS_LEVEL, TLS_RECEIVE, NULL, 0);
    is_referenced = 1;
    CHECK(pipe(reference_descriptors) == 0 && vmsplice(reference_descriptors[1], &(struct iovec){start, 8}, 1, 0) == 8);
    return -pthread_create(&thread, NULL, drop_reference, (void *)delay_ms);
}

/* Stands in for a guest with a slow disk, whose transfers overlap. One thread writes to the first page, as to a ring,
 * and then pins the page at `start`. Another ends each pin after the next has begun, or after 200 ms. */
static int pin_rings[2];
static atomic_long begun_pin_count, ended_pin_count;

static void *begin_pins(void *start) {
    for (;; usleep(100)) {
        if (begun_pin_count - ended_pin_count == 2) continue;
        *(volatile uint64_t *)memory = get_expected_word(memory);
        if (syscall(SYS_io_uring_register, pin_rings[begun_pin_count % 2], IORING_REGISTER_BUFFERS, &(struct iovec){start, 8}, 1) < 0) return NULL;
        begun_pin_count++;
    }
}

static void *end_pins(void *unused) {
    for (int step = 0;; step++, usleep(1000)) {
        if (begun_pin_count - ended_pin_count < (step < 200 ? 2 : 1)) continue;
        if (syscall(SYS_io_uring_register, pin_rings[ended_pin_count % 2], IORING_UNREGISTER_BUFFERS, NULL, 0) < 0) return unused;
        ended_pin_count++;
        step = 0;
    }
}

static int await_pins(void) {
    for (long goal = ended_pin_count + 2, step = 0; ended_pin_count < goal; usleep(1000)) CHECK(step++ < 30000);
    return 0;
}

static int overlap_pins(char *start) {
    pthread_t thread;
    for (int index = 0; index < 2; index++) CHECK((pin_rings[index] = syscall(SYS_io_uring_setup, 1, &(struct io_uring_params){0})) >= 0);
    CHECK(pthread_create(&thread, NULL, begin_pins, start) == 0 && pthread_create(&thread, NULL, end_pins, NULL) == 0);
    return await_pins();
}

/* A load on the memory: one thread counts in every page, and one keeps direct reads in flight. The reads
 * all go to the same huge page. */
enum { TRANSFER_COUNT = 16, TRANSFER_BYTES = 64 << 10, FILE_BLOCK_COUNT = 61 };
static atomic_bool is_load_running;
static atomic_long transfer_count, pass_count;
static pthread_t load_threads[2];

static void *count_in_pages(void *unused) {
    for (; is_load_running; pass_count++) {
        for (char *page = memory; page < memory + size - 2 * MIB; page += 4096) {
            if (++*(volatile uint64_t *)page != get_expected_word(page) + pass_count + 1) return "a store was lost";
        }
    }
    for (char *page = memory; page < memory + size - 2 * MIB; page += 4096) *(uint64_t *)page -= pass_count;
    return unused;
}

static void *read_directly(void *descriptor) {
    aio_context_t context = 0;
    struct iocb requests[TRANSFER_COUNT];
    char *buffers = memory + size - 2 * MIB;
    if (syscall(SYS_io_setup, TRANSFER_COUNT, &context) < 0) return "io_setup failed";
    for (long submitted_count = 0; is_load_running || transfer_count < submitted_count;) {
        struct iocb *request = requests + submitted_count;
        struct io_event event;
        if (submitted_count >= TRANSFER_COUNT) {
            if (syscall(SYS_io_getevents, context, 1, 1, &event, NULL) != 1 || event.res != TRANSFER_BYTES) return "a read failed";
            request = (struct iocb *)event.obj;
            for (size_t index = 0; index < TRANSFER_BYTES / 8; index++) {
                if (((uint64_t *)request->aio_buf)[index] != request->aio_offset + 8 * index) return "a read was lost";
            }
            transfer_count++;
            if (!is_load_running) continue;
        }
        *request = (struct iocb){.aio_fildes = (long)descriptor, .aio_lio_opcode = IOCB_CMD_PREAD, .aio_nbytes = TRANSFER_BYTES,
                                 .aio_buf = (uintptr_t)(buffers + (request - requests) * TRANSFER_BYTES),
                                 .aio_offset = submitted_count++ % FILE_BLOCK_COUNT * TRANSFER_BYTES};
        memset((void *)request->aio_buf, 0xff, TRANSFER_BYTES);
        if (syscall(SYS_io_submit, context, 1, &request) != 1) return "io_submit failed";
    }
    for (char *address = buffers; address < memory + size; address += 8) *(uint64_t *)address = get_expected_word(address);
    return syscall(SYS_io_destroy, context) == 0 ? NULL : "io_destroy failed";
}

static int await_load(void) {
    for (long transfer_goal = transfer_count + 2 * TRANSFER_COUNT, pass_goal = pass_count + 2, step = 0; step < 30000; step++, usleep(1000)) {
        if (transfer_count >= transfer_goal && pass_count >= pass_goal) return 0;
    }
    return errno = ETIME, -1;
}

static int start_load(char *path) {
    FILE *file = fopen(path, "w");
    for (uint64_t offset = 0; offset < FILE_BLOCK_COUNT * TRANSFER_BYTES; offset += 8) fwrite(&offset, 8, 1, file);
    CHECK(fflush(file) == 0 && fsync(fileno(file)) == 0 && fclose(file) == 0);
    is_load_running = 1;
    CHECK(pthread_create(load_threads, NULL, count_in_pages, NULL) == 0);
    CHECK(pthread_create(load_threads + 1, NULL, read_directly, (void *)(long)open(path, O_RDONLY | O_DIRECT)) == 0);
    return await_load();
}

static int stop_load(void) {
    int result = await_load();
    is_load_running = 0;
    for (int index = 0; index < 2; index++) {
        void *error;
        if (pthread_join(load_threads[index], &error) != 0 || error) result = (fprintf(stderr, "%s\n", (char *)error), errno = EBADMSG, -1);
    }
    return result;
}
