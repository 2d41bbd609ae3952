/* Checks the result of every C function on bad input, and that a refused call loses nothing. */

#include <coldpool.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { PAGE_SIZE = 4096, PAGE_COUNT = 256, SIZE = PAGE_COUNT * PAGE_SIZE };

#define EXPECT(call, expected)                                                                      \
    do {                                                                                            \
        long long actual = (call);                                                                  \
        if (actual != (expected)) {                                                                 \
            fprintf(stderr, "line %d: %s is %lld, not %s\n", __LINE__, #call, actual, #expected);   \
            exit(1);                                                                                \
        }                                                                                           \
    } while (0)

static char *map_memory(size_t size, int flags) {
    char *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    EXPECT(memory == MAP_FAILED, 0);
    return memory;
}

/* No function is a cancellation point, so the thread returns. */
static void *connect_with_pending_cancellation(void *socket_path) {
    coldpool_client *client;
    pthread_cancel(pthread_self());
    EXPECT(coldpool_connect(socket_path, "cancelled", &client), 0);
    EXPECT(coldpool_close(client), 0);
    return NULL;
}

int main(int argc, char **argv) {
    EXPECT(argc, 2);
    static char expected[SIZE];
    for (size_t index = 0; index < SIZE; index++) {
        expected[index] = (char)(index % 251);
    }
    char *memory = memcpy(map_memory(SIZE, MAP_PRIVATE), expected, SIZE);
    char absent_path[512];
    snprintf(absent_path, sizeof absent_path, "%s.absent", argv[1]);

    coldpool_client *client = (coldpool_client *)memory;
    EXPECT(coldpool_connect(NULL, "vm", &client), -EINVAL);
    EXPECT(client == NULL, 1);
    EXPECT(coldpool_connect(argv[1], NULL, &client), -EINVAL);
    EXPECT(coldpool_connect(argv[1], "vm", NULL), -EINVAL);
    EXPECT(coldpool_connect(argv[1], "", &client), -EINVAL);
    EXPECT(coldpool_connect(argv[1], "line\nbreak", &client), -EINVAL);
    EXPECT(coldpool_connect(argv[1], "\xff", &client), -EINVAL);
    EXPECT(coldpool_connect(absent_path, "vm", &client), -ENOENT);
    EXPECT(coldpool_register_region(NULL, memory, SIZE), -EINVAL);
    EXPECT(coldpool_evict_range(NULL, memory, SIZE, 0), -EINVAL);
    EXPECT(coldpool_set_idle_threshold(NULL, 1), -EINVAL);
    EXPECT(coldpool_set_max_stall(NULL, 20000), -EINVAL);
    EXPECT(coldpool_unregister_region(NULL, memory, SIZE), -EINVAL);
    EXPECT(coldpool_discard_region(NULL, memory, SIZE), -EINVAL);
    EXPECT(coldpool_close(NULL), -EINVAL);

    pthread_t thread;
    void *thread_result;
    EXPECT(pthread_create(&thread, NULL, connect_with_pending_cancellation, argv[1]), 0);
    EXPECT(pthread_join(thread, &thread_result), 0);
    EXPECT(thread_result == NULL, 1);

    EXPECT(coldpool_connect(argv[1], "vm", &client), 0);
    EXPECT(coldpool_register_region(client, NULL, SIZE), -EINVAL);
    EXPECT(coldpool_register_region(client, memory, 0), -EINVAL);
    EXPECT(coldpool_register_region(client, memory + 1, PAGE_SIZE), -EINVAL);
    EXPECT(coldpool_register_region(client, memory, PAGE_SIZE + 1), -EINVAL);
    EXPECT(coldpool_register_region(client, memory, (size_t)-PAGE_SIZE), -EINVAL);
    EXPECT(coldpool_register_region(client, map_memory(SIZE, MAP_SHARED), SIZE), -EINVAL);
    EXPECT(coldpool_register_region(client, map_memory(4ul << 30, MAP_PRIVATE), 4ul << 30), -ENOMEM);
    EXPECT(coldpool_evict_range(client, memory, SIZE, 0), -EINVAL);

    EXPECT(coldpool_register_region(client, memory, SIZE), 0);
    EXPECT(coldpool_register_region(client, memory, SIZE), -EEXIST);
    EXPECT(coldpool_set_idle_threshold(client, UINT32_MAX), 0);
    EXPECT(coldpool_set_idle_threshold(client, 0), 0);
    EXPECT(coldpool_set_max_stall(client, 99), -EINVAL);
    EXPECT(coldpool_set_max_stall(client, 1000001), -EINVAL);
    EXPECT(coldpool_set_max_stall(client, 100), 0);
    EXPECT(coldpool_set_max_stall(client, 0), 0);
    EXPECT(coldpool_evict_range(client, memory, SIZE, 30000), PAGE_COUNT);
    unsigned char vector[PAGE_COUNT + 1] = {0};
    EXPECT(coldpool_mark_populated_pages(client, memory, SIZE, NULL), -EINVAL);
    EXPECT(coldpool_mark_populated_pages(client, memory + 1, PAGE_SIZE, vector), -EINVAL);
    EXPECT(coldpool_mark_populated_pages(client, memory, SIZE + PAGE_SIZE, vector), 0);
    EXPECT(strnlen((char *)vector, sizeof vector), PAGE_COUNT);
    EXPECT(coldpool_discard_region(client, memory, PAGE_SIZE), -EINVAL);
    EXPECT(coldpool_unregister_region(client, memory, 2 * SIZE), -EINVAL);
    EXPECT(coldpool_unregister_region(client, memory, SIZE), 0);
    EXPECT(memcmp(memory, expected, SIZE), 0);

    EXPECT(coldpool_register_region(client, memory, SIZE), 0);
    EXPECT(coldpool_evict_range(client, memory, SIZE, 30000), PAGE_COUNT);
    EXPECT(coldpool_close(client), 0);
    EXPECT(memcmp(memory, expected, SIZE), 0);
    return 0;
}
