// Stand-in VM of the full-host benchmark. It reads one command per line and answers each with one JSON line.
// Usage: vm SOCKET|plain NAME PAGES_FILE FIRST_FILE_PAGE PAGE_COUNT THREAD_COUNT
//        vm --pack PAGES_FILE DUMP...      concatenates the non-zero pages of the dumps
#define _GNU_SOURCE
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#include "coldpool.h"

enum { PAGE = 4096, CHUNK = 2 << 20, BUCKET_COUNT = 256, BUCKETS_PER_OCTAVE = 8, MAX_THREADS = 64, RUN_PAGES = 16 };

typedef struct {
    pthread_t thread;
    size_t index;
    uint64_t random_state;
    uint32_t access_histogram[BUCKET_COUNT], arrival_histogram[BUCKET_COUNT];
    double cpu_seconds, queue_seconds, wall_seconds;
} vcpu;

static uint8_t *memory;
static uint64_t *checksums;
static size_t page_count, thread_count, file_page_count, first_file_page, load_cursor;
static int pages_file;
static coldpool_client *client;
static double arguments[3];

static void fail(const char *operation, long value) {
    fprintf(stderr, "vm: %s: %ld\n", operation, value);
    exit(1);
}

static double get_time(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void sleep_until(double deadline) {
    struct timespec time = {(time_t)deadline, (long)(fmod(deadline, 1) * 1e9)};
    while (get_time(CLOCK_MONOTONIC) < deadline) clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
}

static uint64_t mix_bits(uint64_t value) {
    value = (value ^ value >> 31) * 0x9fb21c651e98df25;
    return value ^ value >> 29;
}

static double draw_uniform(vcpu *self) { return ((mix_bits(self->random_state += 0x9e3779b97f4a7c15) >> 11) + 1) * 0x1p-53; }

static uint64_t hash_page(const void *page) {
    const uint64_t *words = page;
    uint64_t lanes[4] = {1, 2, 3, 4};
    for (size_t i = 0; i < PAGE / 8; i++) lanes[i % 4] = mix_bits(lanes[i % 4] + words[i]);
    return mix_bits(mix_bits(mix_bits(lanes[0]) + lanes[1]) + lanes[2]) + lanes[3];
}

static void check_page(size_t page) {
    if (hash_page(memory + page * PAGE) != checksums[page]) fail("wrong bytes in page", page);
}

// A permutation of 0..count without short strides, by a Feistel network with cycle walking.
static size_t permute_index(size_t index, size_t count, uint64_t key) {
    int half_bits = (65 - __builtin_clzll(count)) / 2;
    size_t mask = ((size_t)1 << half_bits) - 1;
    do {
        for (int round = 0; round < 4; round++)
            index = (index & mask) << half_bits | ((index >> half_bits) ^ (mix_bits(mix_bits((index & mask) + key * 4 + round)) & mask));
    } while (index >= count);
    return index;
}

static void record_latency(uint32_t *histogram, double seconds) {
    histogram[(int)fmin(BUCKET_COUNT - 1, ceil(BUCKETS_PER_OCTAVE * log2(fmax(1, seconds * 1e6))))]++;
}

// Arguments: first page, page count.
static void fill_pages(vcpu *self) {
    uint8_t buffer[PAGE];
    size_t first = arguments[0], count = arguments[1];
    for (size_t page = first + count * self->index / thread_count; page < first + count * (self->index + 1) / thread_count; page++) {
        if (pread(pages_file, buffer, PAGE, (first_file_page + page) % file_page_count * PAGE) != PAGE) fail("pread of page", page);
        checksums[page] = hash_page(buffer);
        memcpy(memory + page * PAGE, buffer, PAGE);
    }
}

// Open-loop Poisson reads of pages that no earlier load has read. Arguments: reads/s, start time, duration.
static void read_scattered_pages(vcpu *self) {
    double arrival = arguments[1];
    while ((arrival -= log(draw_uniform(self)) * thread_count / arguments[0]) < arguments[1] + arguments[2]) {
        size_t page = permute_index(__atomic_fetch_add(&load_cursor, 1, __ATOMIC_RELAXED) % page_count, page_count, first_file_page);
        sleep_until(arrival);
        double start = get_time(CLOCK_MONOTONIC);
        (void)*(volatile uint8_t *)(memory + page * PAGE);
        double end = get_time(CLOCK_MONOTONIC);
        record_latency(self->access_histogram, end - start);
        record_latency(self->arrival_histogram, end - arrival);
        check_page(page);
    }
}

// Changes one word in each page of runs of RUN_PAGES pages, in random order. Argument: share of the VM.
static void write_working_set(vcpu *self) {
    size_t run_count = page_count / RUN_PAGES;
    for (size_t i = self->index; i < run_count * arguments[0]; i += thread_count) {
        size_t first = permute_index(i, run_count, first_file_page + 1) * RUN_PAGES;
        for (size_t page = first; page < first + RUN_PAGES; page++) {
            double start = get_time(CLOCK_MONOTONIC);
            uint64_t *word = (uint64_t *)(memory + page * PAGE) + page % (PAGE / 8);
            uint64_t old_value = __atomic_exchange_n(word, ~page, __ATOMIC_SEQ_CST), copy[PAGE / 8];
            record_latency(self->access_histogram, get_time(CLOCK_MONOTONIC) - start);
            memcpy(copy, memory + page * PAGE, PAGE);
            copy[page % (PAGE / 8)] = old_value;
            if (hash_page(copy) != checksums[page]) fail("wrong bytes in page", page);
            copy[page % (PAGE / 8)] = ~page;
            checksums[page] = hash_page(copy);
        }
    }
}

static void read_all_pages(vcpu *self) {
    for (size_t page = page_count * self->index / thread_count; page < page_count * (self->index + 1) / thread_count; page++) check_page(page);
}

// Arguments: first page, page count.
static void evict_pages(vcpu *self) {
    if (self->index != 0 || !client) return;
    int64_t result = coldpool_evict_range(client, memory + (size_t)arguments[0] * PAGE, (size_t)arguments[1] * PAGE, 900000);
    if (result < 0) fail("coldpool_evict_range", result);
}

// Returns how long the calling thread was runnable without a core.
static double read_queue_seconds(void) {
    unsigned long long nanoseconds;
    FILE *file = fopen("/proc/thread-self/schedstat", "r");
    if (!file || fscanf(file, "%*u %llu", &nanoseconds) != 1) fail("/proc/thread-self/schedstat", 0);
    fclose(file);
    return nanoseconds * 1e-9;
}

static void (*current_operation)(vcpu *);

static void *run_vcpu(void *argument) {
    vcpu *self = argument;
    prctl(PR_SET_NAME, "vcpu");
    prctl(PR_SET_TIMERSLACK, 1);
    double start = get_time(CLOCK_MONOTONIC), initial_queue_seconds = read_queue_seconds();
    current_operation(self);
    self->queue_seconds = read_queue_seconds() - initial_queue_seconds;
    self->wall_seconds = get_time(CLOCK_MONOTONIC) - start;
    self->cpu_seconds = get_time(CLOCK_THREAD_CPUTIME_ID);
    return NULL;
}

static void print_histogram(const char *name, const uint32_t *histogram) {
    printf(",\"%s\":[", name);
    for (int i = 0; i < BUCKET_COUNT; i++) printf("%s%u", i ? "," : "", histogram[i]);
    printf("]");
}

static void run_operation(void (*operation)(vcpu *)) {
    static uint64_t operation_count;
    vcpu *vcpus = calloc(thread_count, sizeof(vcpu)), total = {0};
    current_operation = operation;
    for (size_t i = 0; i < thread_count; i++) {
        vcpus[i] = (vcpu){.index = i, .random_state = mix_bits(first_file_page << 20 ^ ++operation_count)};
        if (pthread_create(&vcpus[i].thread, NULL, run_vcpu, &vcpus[i])) fail("pthread_create", i);
    }
    for (size_t i = 0; i < thread_count; i++) {
        pthread_join(vcpus[i].thread, NULL);
        total.cpu_seconds += vcpus[i].cpu_seconds;
        total.queue_seconds += vcpus[i].queue_seconds;
        total.wall_seconds += vcpus[i].wall_seconds;
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            total.access_histogram[bucket] += vcpus[i].access_histogram[bucket];
            total.arrival_histogram[bucket] += vcpus[i].arrival_histogram[bucket];
        }
    }
    free(vcpus);
    printf("{\"end_time\":%f,\"guest_cpu_seconds\":%f", get_time(CLOCK_MONOTONIC), total.cpu_seconds);
    printf(",\"guest_queue_seconds\":%f,\"guest_wall_seconds\":%f", total.queue_seconds, total.wall_seconds);
    print_histogram("access", total.access_histogram);
    print_histogram("arrival", total.arrival_histogram);
    printf("}\n");
}

static int pack_dumps(const char *output_path, char **dump_paths) {
    static const uint8_t zero_page[PAGE];
    uint8_t page[PAGE];
    FILE *output = fopen(output_path, "w");
    if (!output) fail(output_path, 0);
    for (; *dump_paths; dump_paths++) {
        FILE *dump = fopen(*dump_paths, "r");
        if (!dump) fail(*dump_paths, 0);
        while (fread(page, PAGE, 1, dump) == 1)
            if (memcmp(page, zero_page, PAGE) && fwrite(page, PAGE, 1, output) != 1) fail(output_path, 0);
        fclose(dump);
    }
    return fclose(output) != 0;
}

int main(int argument_count, char **argv) {
    if (argument_count > 3 && !strcmp(argv[1], "--pack")) return pack_dumps(argv[2], argv + 3);
    if (argument_count != 7) fail("expected 6 arguments", argument_count - 1);
    struct stat file_status;
    if ((pages_file = open(argv[3], O_RDONLY)) < 0 || fstat(pages_file, &file_status)) fail(argv[3], 0);
    file_page_count = file_status.st_size / PAGE;
    first_file_page = atol(argv[4]), page_count = atol(argv[5]), thread_count = atol(argv[6]);
    if (thread_count < 1 || thread_count > MAX_THREADS) fail("THREAD_COUNT is out of range", thread_count);
    checksums = mmap(NULL, page_count * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    memory = mmap(NULL, page_count * PAGE + CHUNK, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED || checksums == MAP_FAILED) fail("mmap of pages", page_count);
    memory += -(uintptr_t)memory % CHUNK;
    madvise(memory, page_count * PAGE, MADV_HUGEPAGE);  // As QEMU does.
    setlinebuf(stdout);
    printf("{}\n");

    char line[256], command[32];
    while (fgets(line, sizeof line, stdin)) {
        sscanf(line, "%31s %lf %lf %lf", command, arguments, arguments + 1, arguments + 2);
        if (!strcmp(command, "attach")) {
            int result = strcmp(argv[1], "plain") ? coldpool_connect(argv[1], argv[2], &client) : 0;
            if (result || (client && (result = coldpool_register_region(client, memory, page_count * PAGE)))) fail("attach", result);
            printf("{\"end_time\":%f}\n", get_time(CLOCK_MONOTONIC));
        } else if (!strcmp(command, "fill")) run_operation(fill_pages);
        else if (!strcmp(command, "evict")) run_operation(evict_pages);
        else if (!strcmp(command, "load")) run_operation(read_scattered_pages);
        else if (!strcmp(command, "wake")) run_operation(write_working_set);
        else if (!strcmp(command, "read")) run_operation(read_all_pages);
        else fail(command, 0);
    }
    _exit(0);
}
