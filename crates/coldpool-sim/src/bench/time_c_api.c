/* Pools a copy of a file through the C API: time_c_api SOCKET_PATH FILE.
 * Prints the milliseconds to attach, to evict, and to read back and compare, as a JSON array. */

#include <assert.h>
#include <coldpool.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static double get_milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

int main(int argc, char **argv) {
    assert(argc == 3);
    int file = open(argv[2], O_RDONLY);
    size_t size = lseek(file, 0, SEEK_END);
    void *expected = mmap(NULL, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
    void *memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    assert(expected != MAP_FAILED && memory != MAP_FAILED);
    memcpy(memory, expected, size);

    coldpool_client *client;
    double start = get_milliseconds();
    int result = coldpool_connect(argv[1], "c-client", &client);
    assert(result == 0);
    result = coldpool_register_region(client, memory, size);
    assert(result == 0);
    double attach_end = get_milliseconds();
    int64_t page_count = coldpool_evict_range(client, memory, size, 500000);
    assert(page_count >= 0);
    double eviction_end = get_milliseconds();
    result = memcmp(memory, expected, size);
    assert(result == 0);
    printf("[%f, %f, %f]\n", attach_end - start, eviction_end - attach_end, get_milliseconds() - eviction_end);
    return 0;
}
