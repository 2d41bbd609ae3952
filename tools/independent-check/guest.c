/* A VM stand-in that appends a digest of all that it writes, reads and discards to a record. It compares nothing.
 * Usage: guest api|run SOCKET NAME SIZE_MIB SEED RECORD_PATH IMAGE_PATH
 * After SIGTERM it reads all of its memory and exits with status 0. Status 75 means that it was not admitted. */
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sysexits.h>
#include <time.h>
#include <unistd.h>

#include "coldpool.h"

/* A unit is half a page, so a write also tests the half that it leaves. Only one thread changes each stripe. */
enum { UNIT_SIZE = 2048, UNIT_WORDS = UNIT_SIZE / 8, STRIPE_UNITS = 32, STRIPE_SIZE = STRIPE_UNITS * UNIT_SIZE };
enum { THREAD_COUNT = 2, HUGE_PAGE_SIZE = 2 << 20 };

/* record.py has the same definitions. */
enum operation { READ, WRITE };
struct access { uint64_t time_ns, digest; uint32_t unit; uint16_t operation, thread; };
static const char PLAINTEXT_MARKER[] = "guest plaintext";

struct worker { pthread_t thread; uint16_t index; uint64_t random_state; char *buffer; };

static char *region;
static size_t stripe_count;
static int record_fd, image_fd;
static coldpool_client *client;
static atomic_bool should_stop;

static uint64_t next_random(uint64_t *state) {
    uint64_t value = *state += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

/* The digest of zeros is 0. */
static uint64_t compute_digest(const uint64_t *words) {
    uint64_t digest = 0;
    for (size_t index = 0; index < UNIT_WORDS; index++) {
        digest = (digest + words[index]) * 0x9e3779b97f4a7c15;
        digest ^= digest >> 29;
    }
    return digest;
}

/* Fills the worker's buffer: 10% zeros, 25% the same in every VM, 25% compressible, 40% incompressible. */
static void generate_content(struct worker *worker, size_t first_unit, size_t unit_count) {
    unsigned percentile = next_random(&worker->random_state) % 100;
    uint64_t mask = percentile < 10 ? 0 : percentile < 60 ? 0x0f0f0f : UINT64_MAX;
    for (size_t offset = 0; offset < unit_count; offset++) {
        uint64_t *words = (uint64_t *)(worker->buffer + offset * UNIT_SIZE);
        uint64_t state = percentile < 35 ? first_unit + offset : next_random(&worker->random_state);
        for (size_t index = 0; index < UNIT_WORDS; index++) words[index] = next_random(&state) & mask;
        if (mask) memcpy(words, PLAINTEXT_MARKER, sizeof PLAINTEXT_MARKER);
    }
}

/* Records the worker's buffer as the content of the units. */
static void record_accesses(struct worker *worker, enum operation operation, size_t first_unit, size_t unit_count) {
    struct access accesses[STRIPE_UNITS];
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    for (size_t offset = 0; offset < unit_count; offset++) {
        uint64_t digest = compute_digest((uint64_t *)(worker->buffer + offset * UNIT_SIZE));
        accesses[offset] = (struct access){now.tv_sec * 1000000000 + now.tv_nsec, digest, first_unit + offset, operation, worker->index};
    }
    ssize_t length = unit_count * sizeof *accesses;
    if (write(record_fd, accesses, length) != length) err(EX_OSERR, "write to the record");
}

/* Copies with loads and stores, or with direct I/O through the disk image. Direct I/O needs whole pages. */
static void copy_memory(struct worker *worker, void *destination, const void *source, ssize_t length, int is_direct) {
    off_t offset = worker->index * STRIPE_SIZE;
    if (!is_direct) memcpy(destination, source, length);
    else if (pwrite(image_fd, source, length, offset) != length || pread(image_fd, destination, length, offset) != length)
        err(EX_IOERR, "direct I/O of %zd bytes from %p to %p", length, source, destination);
}

static void read_units(struct worker *worker, size_t first_unit, size_t unit_count, int is_direct) {
    copy_memory(worker, worker->buffer, region + first_unit * UNIT_SIZE, unit_count * UNIT_SIZE, is_direct);
    record_accesses(worker, READ, first_unit, unit_count);
}

static void write_units(struct worker *worker, size_t first_unit, size_t unit_count, int is_direct) {
    generate_content(worker, first_unit, unit_count);
    copy_memory(worker, region + first_unit * UNIT_SIZE, worker->buffer, unit_count * UNIT_SIZE, is_direct);
    record_accesses(worker, WRITE, first_unit, unit_count);
}

/* A discard is recorded as a write of zeros. */
static void discard_units(struct worker *worker, size_t first_unit, size_t unit_count) {
    if (madvise(region + first_unit * UNIT_SIZE, unit_count * UNIT_SIZE, MADV_DONTNEED)) err(EX_OSERR, "MADV_DONTNEED");
    memset(worker->buffer, 0, unit_count * UNIT_SIZE);
    record_accesses(worker, WRITE, first_unit, unit_count);
}

static void run_random_operation(struct worker *worker) {
    uint64_t *state = &worker->random_state;
    size_t stripe_limit = next_random(state) % 2 ? stripe_count : 16; /* Half of the operations use a hot set. */
    size_t stripe = next_random(state) % (stripe_limit / THREAD_COUNT) * THREAD_COUNT + worker->index;
    unsigned percentile = next_random(state) % 100;
    size_t alignment = percentile < 70 ? 1 : 2, slot_count = STRIPE_UNITS / alignment;
    size_t slot = next_random(state) % slot_count;
    size_t first_unit = stripe * STRIPE_UNITS + slot * alignment;
    size_t unit_count = (1 + next_random(state) % (slot_count - slot)) * alignment;
    /* This load faults on a page that another thread may be writing or discarding. */
    (void)*(volatile char *)(region + next_random(state) % (stripe_limit * STRIPE_SIZE));
    if (percentile < 45) read_units(worker, first_unit, unit_count, 0);
    else if (percentile < 70) write_units(worker, first_unit, unit_count, 0);
    else if (percentile < 82) read_units(worker, first_unit, unit_count, 1);
    else if (percentile < 94) write_units(worker, first_unit, unit_count, 1);
    else discard_units(worker, first_unit, unit_count);
}

static void *run_worker(void *argument) {
    struct worker *worker = argument;
    for (size_t stripe = worker->index; stripe < stripe_count; stripe += THREAD_COUNT)
        write_units(worker, stripe * STRIPE_UNITS, STRIPE_UNITS, 0);
    while (!should_stop) {
        run_random_operation(worker);
        usleep(next_random(&worker->random_state) % 6000);
    }
    for (size_t stripe = worker->index; stripe < stripe_count; stripe += THREAD_COUNT)
        read_units(worker, stripe * STRIPE_UNITS, STRIPE_UNITS, 0);
    return NULL;
}

static void register_with_api(const char *socket_path, const char *name, size_t length) {
    int result = coldpool_connect(socket_path, name, &client);
    if (!result) result = coldpool_register_region(client, region, length);
    if (!result) result = coldpool_set_idle_threshold(client, 2000);
    if (result) errx(result == -ENOMEM ? EX_TEMPFAIL : EX_UNAVAILABLE, "registration: %s", strerror(-result));
}

static void request_stop(int signal_number) { should_stop = signal_number == SIGTERM; }

int main(int argument_count, char **arguments) {
    if (argument_count != 8) errx(EX_USAGE, "expected 7 arguments, got %d", argument_count - 1);
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    signal(SIGTERM, request_stop);
    size_t length = strtoul(arguments[4], NULL, 10) << 20;
    uint64_t random_state = strtoull(arguments[5], NULL, 10);
    stripe_count = length / STRIPE_SIZE;
    record_fd = open(arguments[6], O_WRONLY | O_APPEND);
    image_fd = open(arguments[7], O_RDWR | O_CREAT | O_DIRECT, 0600);
    if (record_fd < 0 || image_fd < 0) err(EX_OSERR, "open %s and %s", arguments[6], arguments[7]);

    char *mapping = mmap(NULL, length + HUGE_PAGE_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapping == MAP_FAILED) err(EX_OSERR, "mmap of %zu bytes", length);
    region = mapping + -(uintptr_t)mapping % HUGE_PAGE_SIZE;
    madvise(region, length, next_random(&random_state) % 2 ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
    if (!strcmp(arguments[1], "api")) register_with_api(arguments[2], arguments[3], length);
    else if (madvise(region, length, MADV_MERGEABLE)) err(EX_OSERR, "MADV_MERGEABLE");

    struct worker workers[THREAD_COUNT];
    for (int index = 0; index < THREAD_COUNT; index++) {
        struct worker *worker = &workers[index];
        *worker = (struct worker){.index = index, .random_state = next_random(&random_state), .buffer = aligned_alloc(4096, STRIPE_SIZE)};
        if ((errno = pthread_create(&worker->thread, NULL, run_worker, worker))) err(EX_OSERR, "pthread_create");
    }
    while (!should_stop) {
        size_t stripe = next_random(&random_state) % (stripe_count - 16);
        if (client) coldpool_evict_range(client, region + stripe * STRIPE_SIZE, 16 * STRIPE_SIZE, 100);
        usleep(200000);
    }
    for (int index = 0; index < THREAD_COUNT; index++) pthread_join(workers[index].thread, NULL);
    return 0;
}
