/* The commands of program.c that pin, replace or inspect pages. */

#include <linux/io_uring.h>
#include <sys/shm.h>

static int ring;
static struct io_uring_params ring_parameters;

static int pin_buffer(char *start, size_t length) {
    ring = syscall(SYS_io_uring_setup, 1, &ring_parameters);
    return ring < 0 ? -1 : syscall(SYS_io_uring_register, ring, IORING_REGISTER_BUFFERS, &(struct iovec){start, length}, 1);
}

/* Returns the result of the ring's first request, or a negative errno. */
static int submit_request(struct io_uring_sqe *request) {
    memcpy(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, ring, IORING_OFF_SQES), request, sizeof *request);
    char *rings = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
    ++*(atomic_uint *)(rings + ring_parameters.sq_off.tail);
    if (syscall(SYS_io_uring_enter, ring, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0) < 0) return -errno;
    return ((struct io_uring_cqe *)(rings + ring_parameters.cq_off.cqes))->res;
}

/* Writes the pattern to a file, and reads it through the pinned pages. */
static int read_into_buffer(char *start, size_t length) {
    FILE *file = tmpfile();
    for (char *address = start; address < start + length; address += 8) fwrite(&(uint64_t){get_expected_word(address)}, 8, 1, file);
    fflush(file);
    struct io_uring_sqe request = {.opcode = IORING_OP_READ_FIXED, .fd = fileno(file), .addr = (uintptr_t)start, .len = length};
    int result = submit_request(&request);
    return result == (int)length ? 0 : (errno = result < 0 ? -result : EIO, -1);
}

static int advise_by_ring(char *start, size_t length, int advice) {
    ring_parameters = (struct io_uring_params){0};
    CHECK((ring = syscall(SYS_io_uring_setup, 1, &ring_parameters)) >= 0);
    struct io_uring_sqe request = {.opcode = IORING_OP_MADVISE, .addr = (uintptr_t)start, .len = length, .fadvise_advice = advice};
    return (errno = -submit_request(&request)) ? -1 : 0;
}

static int map_break(void) {
    sbrk(-(uintptr_t)sbrk(0) % PAGE);
    return fill_memory(sbrk(size));
}

/* Removes the memory with the named function, and puts a new private mapping at its address. */
static int replace_memory(const char *function) {
    if (strcmp(function, "shmat") == 0) {
        int id = shmget(IPC_PRIVATE, size, 0600), is_attached = shmat(id, memory, SHM_REMAP) == memory;
        CHECK(shmctl(id, IPC_RMID, NULL) == 0 && is_attached && shmdt(memory) == 0);
    } else if (strcmp(function, "unseen") == 0) {
        CHECK(call_kernel(SYS_munmap, memory, size) == 0);
    } else if (strcmp(function, "syscall") == 0) {
        CHECK(syscall(SYS_munmap, memory, size) == 0);
    } else {
        CHECK(sbrk(0) == memory + size);
        CHECK(strcmp(function, "brk") == 0 ? brk(memory) == 0 : sbrk(-size) == memory + size);
    }
    return mmap(memory, size, READ_WRITE, PRIVATE | MAP_FIXED_NOREPLACE, -1, 0) == memory ? 0 : -1;
}

static int move_to_arena(long (*call)(long, ...)) {
    memory = (char *)call(SYS_mremap, memory, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, arena);
    return memory == arena ? 0 : -1;
}

/* Grows and moves the memory to odd offsets, and discards its last MiB, while the first move is being handled. */
static int move_repeatedly(void) {
    for (size_t index = 0; index < 4; index++) {
        char *destination = arena + index * (4 * size + PAGE);
        memory = (char *)call_kernel(SYS_mremap, memory, index ? 2 * size : size, 2 * size, MREMAP_MAYMOVE | MREMAP_FIXED, destination);
        CHECK(memory == destination && (index != 1 || madvise(memory + size - MIB, MIB, MADV_DONTNEED) == 0));
    }
    return 0;
}

/* Maps over the memory and far beyond it, which RLIMIT_AS refuses after the kernel has prepared its unmap event. */
static int fail_to_replace(long (*call)(long, ...)) {
    struct rlimit limit = {1UL << 39, RLIM_INFINITY};
    CHECK(setrlimit(RLIMIT_AS, &limit) == 0);
    CHECK(call(SYS_mmap, memory, 1UL << 40, (long)PROT_NONE, (long)(PRIVATE | MAP_FIXED), -1L, 0L) == -1);
    return errno == ENOMEM ? 0 : -1;
}

static void *move_without_unmapping(void *source) {
    return (void *)call_kernel(SYS_mremap, source, size, size, MREMAP_MAYMOVE | MREMAP_FIXED | MREMAP_DONTUNMAP, arena);
}

static void *read_first_byte(void *address) {
    return (void *)(intptr_t)*(volatile char *)address;
}

/* Reads the source of an MREMAP_DONTUNMAP after the pages have moved and before the client's event. The kernel first
 * reports the unmapping of the destination to the program's own userfaultfd, and waits until that is read. */
static int read_source_during_move(void) {
    pthread_t mover, reader;
    struct uffd_msg message;
    struct pollfd entry = {syscall(SYS_userfaultfd, O_NONBLOCK), POLLIN, 0};
    struct uffdio_api api = {.api = UFFD_API, .features = UFFD_FEATURE_EVENT_UNMAP};
    struct uffdio_register request = {{(uintptr_t)arena, size}, UFFDIO_REGISTER_MODE_MISSING, 0};
    CHECK(mmap(arena, size, READ_WRITE, PRIVATE | MAP_FIXED, -1, 0) == arena);
    CHECK(ioctl(entry.fd, UFFDIO_API, &api) == 0 && call_kernel(SYS_ioctl, (long)entry.fd, (long)UFFDIO_REGISTER, &request) == 0);
    CHECK(pthread_create(&mover, NULL, move_without_unmapping, memory) == 0 && poll(&entry, 1, -1) == 1);
    CHECK(pthread_create(&reader, NULL, read_first_byte, memory) == 0);
    /* The client may make the reader wait for the event. It then wakes the reader to repeat its fault. */
    struct rusage before, after;
    getrusage(RUSAGE_SELF, &before);
    for (long sleep_count = 0; pthread_tryjoin_np(reader, NULL) != 0; sleep_count++) {
        getrusage(RUSAGE_SELF, &after);
        if (after.ru_nvcsw - before.ru_nvcsw - sleep_count > 10000) break;
        usleep(1000);
    }
    CHECK(read(entry.fd, &message, sizeof message) == sizeof message && pthread_join(mover, (void **)&memory) == 0);
    return memory == arena ? 0 : -1;
}

static int find_absent_page(void) {
    unsigned char residency = 1;
    for (char *page = memory; page < memory + size && residency; page += PAGE) CHECK(call_kernel(SYS_mincore, page, (size_t)PAGE, &residency) == 0);
    return residency ? errno = ENOENT, -1 : 0;
}

static int call_mincore(char *page, unsigned char *residency) {
    return (page - memory) / PAGE % 2 ? mincore(page, PAGE, residency) : syscall(SYS_mincore, page, (size_t)PAGE, residency);
}

static int duplicate_pagemap(void) {
    int descriptor = open("/proc/self/pagemap", O_RDONLY);
    return (device = dup(descriptor)) < 0 ? -1 : close(descriptor);
}

static int check_duplicate(void) {
    uint64_t entry;
    CHECK(pread(device, &entry, 8, (uintptr_t)memory / PAGE * 8) == 8);
    return entry >> 62 ? 0 : (errno = EBADMSG, -1);
}

/* Checks that exactly the given part of the memory is populated, with mincore or with the pagemap. */
static int check_populated(char *start, size_t length, int uses_pagemap) {
    FILE *pagemap = uses_pagemap ? fopen("/proc/self/pagemap", "r") : NULL;
    CHECK(!uses_pagemap || fseek(pagemap, (uintptr_t)memory / PAGE * 8, SEEK_SET) == 0);
    for (char *page = memory; page < memory + size; page += PAGE) {
        uint64_t entry = 0;
        unsigned char residency = 0;
        CHECK(pagemap ? fread(&entry, 8, 1, pagemap) == 1 : call_mincore(page, &residency) == 0);
        if ((entry >> 62 || residency) != (start <= page && page < start + length)) return errno = EBADMSG, -1;
    }
    return pagemap ? fclose(pagemap) : 0;
}

/* Advises two halves through a pidfd of this process. */
static int advise_process(char *start, size_t length, int advice) {
    struct iovec halves[] = {{start, length / 2}, {start + length / 2, length / 2}};
    int process = syscall(SYS_pidfd_open, getpid(), 0);
    CHECK(process_madvise(process, NULL, 1, advice, 0) == -1 && errno == EFAULT);
    if (process_madvise(process, halves, 1, advice, 0) != (ssize_t)length / 2) return -1;
    return syscall(SYS_process_madvise, process, halves + 1, 1L, advice, 0) == (long)length / 2 ? 0 : -1;
}

/* Changes `count` pages from `start` on, each with two new boundaries. Only "dontfork" makes them differ for good. */
static int change_small_ranges(const char *function, char *start, size_t count) {
    for (char *page = start + PAGE; page < start + 3 * count * PAGE; page += 3 * PAGE) {
        if (strcmp(function, "mprotect") == 0) {
            CHECK(mprotect(page, PAGE, PROT_READ) == 0 && mprotect(page, PAGE, READ_WRITE) == 0);
        } else if (strcmp(function, "dontdump") == 0) {
            CHECK(madvise(page, PAGE, MADV_DONTDUMP) == 0 && madvise(page, PAGE, MADV_DODUMP) == 0);
        } else {
            CHECK(madvise(page, PAGE, strcmp(function, "dontfork") == 0 ? MADV_DONTFORK : MADV_NOHUGEPAGE) == 0);
        }
    }
    return 0;
}
