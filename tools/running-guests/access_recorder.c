/* A library to preload into QEMU. It records which pages of the guest's RAM are accessed in each step, and writes a
 * trace for `coldpool-sim policy --trace` to the path in ACCESS_TRACE_PATH. That command's documentation has the format.
 *
 * The RAM must be a shared memfd. Each step unmaps its pages, which keeps their content, so a page that is mapped at the
 * next step was accessed in between. */
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/userfaultfd.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { PAGE_BYTES = 4096, CHUNK_PAGES = 512, STEP_SECONDS = 5 };

static void wait_for_ram(uintptr_t *start, uintptr_t *end) {
    for (*start = 0; !*start; usleep(100000)) {
        FILE *maps = fopen("/proc/self/maps", "r");
        for (char line[512]; fgets(line, sizeof line, maps);)
            if (strstr(line, "memfd:memory-backend-memfd"))
                sscanf(line, "%lx-%lx", start, end);
        fclose(maps);
    }
}

/* The kernel maps the neighbours of a faulting page too, unless the range is registered for write protection.
 * No page is ever protected. */
static void disable_fault_around(uintptr_t start, uintptr_t end) {
    int descriptor = syscall(SYS_userfaultfd, O_CLOEXEC);
    struct uffdio_api api = {.api = UFFD_API};
    struct uffdio_register registration = {{start, end - start}, UFFDIO_REGISTER_MODE_WP, 0};
    if (descriptor < 0 || ioctl(descriptor, UFFDIO_API, &api) || ioctl(descriptor, UFFDIO_REGISTER, &registration))
        err(1, "register the guest's RAM with userfaultfd");
}

static void record_chunk(int pagemap, uintptr_t address, FILE *trace) {
    uint64_t entries[CHUNK_PAGES];
    uint8_t bitmap[CHUNK_PAGES / 8] = {0};
    if (pread(pagemap, entries, sizeof entries, address / PAGE_BYTES * 8) != sizeof entries ||
        madvise((void *)address, CHUNK_PAGES * PAGE_BYTES, MADV_DONTNEED))
        err(1, "examine and unmap the chunk at %#lx", address);
    for (int index = 0; index < CHUNK_PAGES; index++)
        bitmap[index / 8] |= (entries[index] >> 63) << index % 8;
    fwrite(bitmap, sizeof bitmap, 1, trace);
}

static void *record_steps(void *trace) {
    uintptr_t start, end;
    wait_for_ram(&start, &end);
    disable_fault_around(start, end);
    int pagemap = open("/proc/self/pagemap", O_RDONLY | O_CLOEXEC);
    fprintf(trace, "coldpool-trace 1 pages=%lu step_ms=%d\n", (end - start) / PAGE_BYTES, STEP_SECONDS * 1000);
    struct timespec deadline;
    for (clock_gettime(CLOCK_MONOTONIC, &deadline); !fflush(trace);) {
        deadline.tv_sec += STEP_SECONDS;
        while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL)) {}
        for (uintptr_t address = start; address < end; address += CHUNK_PAGES * PAGE_BYTES)
            record_chunk(pagemap, address, trace);
    }
    err(1, "write the trace");
}

__attribute__((constructor)) static void start_recording(void) {
    FILE *trace = fopen(getenv("ACCESS_TRACE_PATH"), "we");
    pthread_t thread;
    if (!trace || pthread_create(&thread, NULL, record_steps, trace))
        err(1, "start recording to ACCESS_TRACE_PATH");
}
