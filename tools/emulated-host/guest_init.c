// The only process of the KVM guest. It sweeps over its pages: each is compared with what it must hold, and some are rewritten.
// On the console, `r` starts sweeping, and `s` stops after one more whole sweep and prints the totals.
// A wrong page ends the process, and so the guest.
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

// With more threads than vCPUs, an asynchronous page fault has another thread to switch to.
enum { THREAD_COUNT = 4, PAGE_COUNT = 4096, WORD_COUNT = 512 };

static _Alignas(4096) volatile uint64_t pages[PAGE_COUNT][WORD_COUNT];
static uint64_t sweep_counts[THREAD_COUNT];
static atomic_bool is_stopping;

static uint64_t mix_bits(uint64_t value) {
    for (int round = 0; round < 2; round++) value = (value ^ value >> 32) * 0xd6e8feb86659fd93;
    return value ^ value >> 32;
}

// Identifies a page's content after `sweep_count` sweeps. A page changes in every sweep, in every second one or never,
// so that a migration's dirty pages are scattered.
static uint64_t compute_seed(uint64_t page_index, uint64_t sweep_count) {
    uint64_t versions[] = {sweep_count, sweep_count / 2, 0};
    return mix_bits(versions[mix_bits(page_index) % 3] * PAGE_COUNT + page_index);
}

static uint64_t compute_word(uint64_t seed, uint64_t word_index) {
    switch (seed % 8) {
    case 0: return 0;
    case 1: return word_index * (seed >> 60);  // one of 16 pages, so that there are duplicates
    case 2: return mix_bits(seed + word_index);  // incompressible
    default: return seed + word_index / 32;
    }
}

static void write_page(size_t page_index, uint64_t seed) {
    for (size_t index = 0; index < WORD_COUNT; index++) pages[page_index][index] = compute_word(seed, index);
}

static void verify_page(size_t page_index, uint64_t seed) {
    for (size_t index = 0; index < WORD_COUNT; index++) {
        uint64_t actual = pages[page_index][index], expected = compute_word(seed, index);
        if (actual != expected) {
            printf("wrong page %zu, word %zu: expected %#lx, got %#lx\n", page_index, index, expected, actual);
            exit(1);
        }
    }
}

static void *sweep_pages(void *argument) {
    size_t thread_index = (size_t)argument, page_count = PAGE_COUNT / THREAD_COUNT;
    for (bool is_last = false; !is_last;) {
        is_last = is_stopping;
        uint64_t sweep_count = sweep_counts[thread_index]++;
        for (size_t step = 0; step < page_count; step++) {
            // Every second thread jumps, which defeats readahead. An odd stride visits every page.
            size_t page_index = thread_index * page_count + step * (thread_index % 2 ? 67 : 1) % page_count;
            uint64_t seed = compute_seed(page_index, sweep_count), next_seed = compute_seed(page_index, sweep_count + 1);
            verify_page(page_index, seed);
            if (next_seed != seed) write_page(page_index, next_seed);
        }
    }
    return NULL;
}

static void wait_for_command(int expected) {
    for (int command; (command = getchar()) != expected;)
        if (command == EOF) exit(1);
}

// Loads /0.ko, /1.ko and so on, as far as they exist.
static void load_modules(void) {
    char path[] = "/0.ko";
    for (int descriptor; (descriptor = open(path, O_RDONLY)) >= 0; path[1]++)
        if (syscall(SYS_finit_module, descriptor, "", 0) != 0) perror(path);
}

int main(void) {
    load_modules();
    for (size_t index = 0; index < PAGE_COUNT; index++) write_page(index, compute_seed(index, 0));
    for (;;) {
        uint64_t verified_page_count = 0;
        for (size_t index = 0; index < THREAD_COUNT; index++)
            verified_page_count += sweep_counts[index] * (PAGE_COUNT / THREAD_COUNT);
        printf("stopped: %ld vCPUs, %lu pages verified\n", sysconf(_SC_NPROCESSORS_ONLN), verified_page_count);

        pthread_t threads[THREAD_COUNT];
        wait_for_command('r');
        is_stopping = false;
        for (size_t index = 0; index < THREAD_COUNT; index++)
            if (pthread_create(&threads[index], NULL, sweep_pages, (void *)index) != 0) exit(1);
        puts("running");
        wait_for_command('s');
        is_stopping = true;
        for (size_t index = 0; index < THREAD_COUNT; index++) pthread_join(threads[index], NULL);
    }
}
