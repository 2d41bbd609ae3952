/* The commands of program.c in which the library's calls wait for the program's own code. */

#include <sys/time.h>

static void *change_mapping(void *unused) {
    CHECK(mprotect(memory, MIB, READ_WRITE) == 0);
    return unused;
}

static void change_mapping_in_two_threads(void) {
    pthread_t thread;
    change_mapping(NULL);
    CHECK(pthread_create(&thread, NULL, change_mapping, NULL) == 0 && pthread_join(thread, NULL) == 0);
}

static int add_fork_handlers(void) {
    return -pthread_atfork(change_mapping_in_two_threads, change_mapping_in_two_threads, change_mapping_in_two_threads);
}

/* Pools all but the last MiB, and waits for the next command. */
static void pool_memory_in_child(void) {
    CHECK(munmap(memory + size - MIB, MIB) == 0 && madvise(memory, size - MIB, MADV_MERGEABLE) == 0);
    CHECK(poll(&(struct pollfd){STDIN_FILENO, POLLIN, 0}, 1, -1) == 1);
}

/* Replaces `count` separate pages, so that the rest of the memory is as many advised ranges. */
static int split_memory(size_t count) {
    for (size_t index = 0; index < count; index++) {
        if (mmap(memory + (2 * index + 1) * PAGE, PAGE, READ_WRITE, FIXED, -1, 0) == MAP_FAILED) return -1;
    }
    return 0;
}

/* Faults on the first page, which is discarded each time. */
static void fault_in_handler(int number) {
    *(volatile char *)memory = number;
    madvise(memory, PAGE, MADV_DONTNEED);
    setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 100}, NULL);
}

static int unmap_during_signals(char *start, size_t length) {
    signal(SIGALRM, fault_in_handler);
    raise(SIGALRM);
    int result = mprotect(start, length / 2, PROT_READ) | munmap(start, length);
    signal(SIGALRM, SIG_IGN);
    return result;
}

/* Changes another advised mapping before it reads each event, and ends after the unmapping. */
static void *handle_own_faults(void *descriptor) {
    struct uffd_msg message;
    do {
        change_mapping(NULL);
        CHECK(read(*(int *)descriptor, &message, sizeof message) == sizeof message);
        struct uffdio_zeropage request = {.range = {message.arg.pagefault.address, PAGE}};
        if (message.event == UFFD_EVENT_PAGEFAULT) ioctl(*(int *)descriptor, UFFDIO_ZEROPAGE, &request);
    } while (message.event != UFFD_EVENT_UNMAP);
    return NULL;
}

static int serve_own_faults(char *start, size_t length) {
    pthread_t thread;
    int descriptor = syscall(SYS_userfaultfd, 0);
    struct uffdio_api api = {.api = UFFD_API, .features = UFFD_FEATURE_EVENT_REMOVE | UFFD_FEATURE_EVENT_UNMAP};
    struct uffdio_register request = {{(uintptr_t)start, length}, UFFDIO_REGISTER_MODE_MISSING, 0};
    CHECK(ioctl(descriptor, UFFDIO_API, &api) == 0 && ioctl(descriptor, UFFDIO_REGISTER, &request) == 0);
    CHECK(pthread_create(&thread, NULL, handle_own_faults, &descriptor) == 0);
    if (madvise(start, length, MADV_DONTNEED) < 0 || mlock(start, length) < 0 || munmap(start, length) < 0) return -1;
    return -pthread_join(thread, NULL);
}

static _Thread_local volatile int allocation_count, owns_heap;
static atomic_int is_heap_locked;

void *__libc_malloc(size_t length);
void *__libc_calloc(size_t count, size_t length);

static void wait_for_heap(void) {
    allocation_count++;
    while (is_heap_locked && !owns_heap) usleep(1000);
}

void *malloc(size_t length) {
    return wait_for_heap(), __libc_malloc(length);
}

void *calloc(size_t count, size_t length) {
    return wait_for_heap(), __libc_calloc(count, length);
}

static int execute_command(char *line);

static void *execute_as_heap_owner(void *line) {
    owns_heap = is_heap_locked = 1;
    int result = execute_command(line) < 0 ? errno : allocation_count > 0 ? EDEADLK : 0;
    is_heap_locked = 0;
    return (void *)(intptr_t)result;
}

/* Executes the command in a new thread, as a signal handler does that interrupts `malloc`. It fails if that thread
 * uses the heap, and hangs if it waits for another thread that does. */
static int execute_without_heap(char *line) {
    pthread_t thread;
    void *result;
    CHECK(pthread_create(&thread, NULL, execute_as_heap_owner, line) == 0 && pthread_join(thread, &result) == 0);
    return (errno = (intptr_t)result) ? -1 : 0;
}

static int fill_standard_error(void) {
    int descriptors[2];
    if (pipe2(descriptors, O_NONBLOCK) < 0) return -1;
    while (write(descriptors[1], "", 1) == 1) {}
    return fcntl(descriptors[1], F_SETFL, 0) | dup2(descriptors[1], STDERR_FILENO);
}
