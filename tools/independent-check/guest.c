/* A VM stand-in that appends a digest of all that it writes, reads and discards to a record. It compares nothing.
 * Usage: guest api|run|qemu SOCKET NAME SIZE_MIB SEED RECORD_PATH IMAGE_PATH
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
#include <sys/param.h>
#include <sys/prctl.h>
#include <sysexits.h>
#include <time.h>
#include <unistd.h>

#include "coldpool.h"

/* A unit is half a page, so a write also tests the half that it leaves. Only one thread changes each stripe. */
enum { UNIT_SIZE = 2048, UNIT_WORDS = UNIT_SIZE / 8, STRIPE_UNITS = 32, STRIPE_SIZE = STRIPE_UNITS * UNIT_SIZE };
enum { THREAD_COUNT = 2, HUGE_PAGE_SIZE = 2 << 20, PAGE_UNITS = 2 };
/* The guest is idle at the start of each cycle, for longer than its idle threshold. */
enum { CYCLE_S = 12, IDLE_S = 4, WORKING_SET_PAGES = 600 };

/* record.py has the same definitions. */
enum operation { READ, WRITE };
struct access { uint64_t time_ns, digest; uint32_t unit; uint16_t operation, thread; };
static const char PLAINTEXT_MARKER[] = "guest plaintext";

struct worker { pthread_t thread; uint16_t index; uint64_t random_state; char *buffer; };

static char *region;
/* The threads own the first stripes alternately, and one contiguous area each of the rest. */
static size_t stripe_count, interleaved_count, area_stripe_count;
static unsigned cycle_offset_s;
static int record_fd, image_fd;
static coldpool_client *client;
static atomic_bool should_stop;

static uint64_t next_random(uint64_t *state) {
    uint64_t value = *state += 0x9e3779b97f4a7c15;
    value = (value ^ value >> 30) * 0xbf58476d1ce4e5b9;
    value = (value ^ value >> 27) * 0x94d049bb133111eb;
    return value ^ value >> 31;
}

static size_t get_owner(size_t stripe) {
    return stripe < interleaved_count ? stripe % THREAD_COUNT : (stripe - interleaved_count) / area_stripe_count;
}

static size_t choose_stripe(struct worker *worker, uint64_t *state, size_t stripe_limit) {
    size_t stripe;
    do stripe = next_random(state) % stripe_limit;
    while (get_owner(stripe) != worker->index);
    return stripe;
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
    memset(worker->buffer, 0, STRIPE_SIZE);
    for (size_t offset = 0; offset < unit_count; offset += STRIPE_UNITS)
        record_accesses(worker, WRITE, first_unit + offset, MIN(STRIPE_UNITS, unit_count - offset));
}

static void run_random_operation(struct worker *worker) {
    uint64_t *state = &worker->random_state;
    size_t stripe_limit = next_random(state) % 2 ? stripe_count : 16; /* Half of the operations use a hot set. */
    size_t stripe = choose_stripe(worker, state, stripe_limit);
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

/* Discards single pages in either direction, as a balloon does, and writes some pages just ahead of the discards. */
static void discard_page_run(struct worker *worker, size_t first_unit, size_t page_count) {
    int is_descending = next_random(&worker->random_state) % 2;
    for (size_t index = 0; index + 1 < page_count; index++) {
        size_t page = is_descending ? page_count - 1 - index : index, next_page = is_descending ? page - 1 : page + 1;
        unsigned percentile = next_random(&worker->random_state) % 100;
        if (percentile >= 3) discard_units(worker, first_unit + page * PAGE_UNITS, PAGE_UNITS);
        if (percentile >= 90) write_units(worker, first_unit + next_page * PAGE_UNITS, PAGE_UNITS, percentile % 2);
    }
}

/* Reads, writes, or discards and refills most of the worker's area in order. */
static void run_sequential_operation(struct worker *worker) {
    enum { SCAN, SCAN_WITH_WRITES, REWRITE, REFILL, BALLOON, KIND_COUNT };
    uint64_t *state = &worker->random_state;
    unsigned kind = next_random(state) % KIND_COUNT;
    size_t count = kind == BALLOON ? MIN(48, area_stripe_count) : area_stripe_count - next_random(state) % (area_stripe_count / 2);
    size_t first = interleaved_count + worker->index * area_stripe_count + next_random(state) % (area_stripe_count - count + 1);
    if (kind == REFILL) discard_units(worker, first * STRIPE_UNITS, count * STRIPE_UNITS);
    if (kind == BALLOON) discard_page_run(worker, first * STRIPE_UNITS, count * STRIPE_UNITS / PAGE_UNITS);
    for (size_t stripe = first; stripe < first + count && !should_stop; stripe++) {
        unsigned percentile = next_random(state) % 100;
        if (kind == REWRITE || (kind == REFILL && percentile >= 2)) write_units(worker, stripe * STRIPE_UNITS, STRIPE_UNITS, 0);
        else read_units(worker, stripe * STRIPE_UNITS, STRIPE_UNITS, 0);
        /* This write goes to a page that the scan has passed, of which the client may have retained a copy. */
        if (kind == SCAN_WITH_WRITES && percentile < 20) {
            size_t unit = (stripe - next_random(state) % MIN(96, stripe - first + 1)) * STRIPE_UNITS;
            write_units(worker, unit + next_random(state) % (STRIPE_UNITS / PAGE_UNITS) * PAGE_UNITS, PAGE_UNITS, percentile % 2);
        }
    }
}

static int is_idle_phase(void) { return (time(NULL) + cycle_offset_s) % CYCLE_S < IDLE_S; }

/* Reads only one unit until the idle phase ends, so that the record has no gap. Then uses the same pages as at each wake-up. */
static void run_idle_phase(struct worker *worker) {
    for (; is_idle_phase() && !should_stop; usleep(50000)) read_units(worker, worker->index * STRIPE_UNITS, 1, 0);
    uint64_t state = worker->index;
    for (int index = 0; index < WORKING_SET_PAGES && !should_stop; index++) {
        size_t unit = choose_stripe(worker, &state, stripe_count) * STRIPE_UNITS + next_random(&state) % STRIPE_UNITS;
        read_units(worker, unit, 1, 0);
        if (next_random(&worker->random_state) % 4 == 0) write_units(worker, unit, 1, 0);
    }
}

static void *run_worker(void *argument) {
    struct worker *worker = argument;
    for (size_t stripe = 0; stripe < stripe_count; stripe++)
        if (get_owner(stripe) == worker->index) write_units(worker, stripe * STRIPE_UNITS, STRIPE_UNITS, 0);
    while (!should_stop) {
        if (is_idle_phase()) run_idle_phase(worker);
        else if (next_random(&worker->random_state) % 800 == 0) run_sequential_operation(worker);
        else run_random_operation(worker);
        usleep(next_random(&worker->random_state) % 6000);
    }
    for (size_t stripe = 0; stripe < stripe_count; stripe++)
        if (get_owner(stripe) == worker->index) read_units(worker, stripe * STRIPE_UNITS, STRIPE_UNITS, 0);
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
    area_stripe_count = stripe_count * 3 / 4 / THREAD_COUNT - 3; /* Areas do not end at chunk boundaries. */
    interleaved_count = stripe_count - THREAD_COUNT * area_stripe_count;
    cycle_offset_s = next_random(&random_state) % CYCLE_S;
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
