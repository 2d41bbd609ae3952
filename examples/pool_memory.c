/* Pools 16 MiB of memory, evicts it and reads it back.
 *
 *   cc -Iinclude examples/pool_memory.c -Ltarget/release -lcoldpool -o pool_memory
 *   LD_LIBRARY_PATH=target/release ./pool_memory /run/coldpool/domains/NAME/pool.sock
 */

#include <coldpool.h>
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { MEMORY_SIZE = 16 << 20, WORD_COUNT = MEMORY_SIZE / sizeof(uint64_t), TIMEOUT_MS = 30000 };

static int64_t check_result(const char *function_name, int64_t result) {
    if (result < 0) {
        fprintf(stderr, "%s: %s\n", function_name, strerror((int)-result));
        exit(1);
    }
    return result;
}

int main(int argc, char **argv) {
    if (argc != 2) {
        fprintf(stderr, "usage: %s SOCKET_PATH\n", argv[0]);
        return 2;
    }
    uint64_t *memory = mmap(NULL, MEMORY_SIZE, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) {
        perror("mmap");
        return 1;
    }

    coldpool_client *client;
    check_result("coldpool_connect", coldpool_connect(argv[1], "c-example", &client));
    check_result("coldpool_register_region", coldpool_register_region(client, memory, MEMORY_SIZE));
    for (size_t index = 0; index < WORD_COUNT; index++) {
        memory[index] = index;
    }

    /* A VMM would call coldpool_set_idle_threshold instead, and let the client find cold pages. */
    int64_t page_count =
        check_result("coldpool_evict_range", coldpool_evict_range(client, memory, MEMORY_SIZE, TIMEOUT_MS));
    for (size_t index = 0; index < WORD_COUNT; index++) {
        if (memory[index] != index) {
            fprintf(stderr, "word %zu reads %" PRIu64 "\n", index, memory[index]);
            return 1;
        }
    }
    printf("evicted %" PRId64 " pages and read them back\n", page_count);

    /* The client must give up a region before it is unmapped. */
    check_result("coldpool_discard_region", coldpool_discard_region(client, memory, MEMORY_SIZE));
    munmap(memory, MEMORY_SIZE);
    check_result("coldpool_close", coldpool_close(client));
    return 0;
}
