/* A differential test for program.c. Several threads make random calls on advised memory, and the same calls, as raw
 * system calls, on a twin that is never advised. Each thread owns a slice of both, so the two must stay equal whatever
 * the interleaving. One more thread makes calls that change no content on any part of the advised memory. */

#include <dlfcn.h>
#include <pthread.h>
#include <stdatomic.h>

enum { PAGE = 4096, SLICE_COUNT = 4, SLICE_PAGES = 1024 + 37, ARENA_PAGES = SLICE_COUNT * SLICE_PAGES };
enum { STEP_COUNT = 60, FIXED = PRIVATE | MAP_FIXED };

/* Far from where the kernel places mappings, so that nothing else fills a gap that munmap leaves. */
static char *const arena = (char *)(1UL << 38), *const twin = (char *)(1UL << 38) + 1024 * MIB;
/* Without huge pages, the kernel maps exactly the pages that were touched. */
static int compares_presence;
static atomic_int finished_slice_count;

/* The C library's own `syscall`, which the preload library does not see. */
static long (*call_kernel)(long, ...);

__attribute__((constructor)) static void find_syscall(void) {
    call_kernel = dlsym(dlopen("libc.so.6", RTLD_NOW), "syscall");
}

#define CHECK(condition) \
    ((condition) ? (void)0 : (dprintf(2, "races.h:%d: %s failed, errno %d\n", __LINE__, #condition, errno), _exit(1)))

/* Calls the C library's `function` on the arena and its system call on the twin, and compares their success. */
#define CALL_ON_BOTH(function, offset, ...) \
    CHECK(((long)function(arena + (offset), __VA_ARGS__) == -1) == (call_kernel(SYS_##function, twin + (offset), __VA_ARGS__) == -1))

/* Page index and count of a range within `page_count` pages. Short ranges are the most frequent. */
static size_t choose_range(unsigned *state, size_t page_count, size_t *length) {
    size_t index = rand_r(state) % page_count, limit = 1 + rand_r(state) % (2 << rand_r(state) % 11);
    *length = (limit < page_count - index ? limit : page_count - index) * PAGE;
    return index * PAGE;
}

/* Writes pages of zeros, pages of one repeated byte, and compressible pages. */
static void write_both(unsigned *state, size_t offset, size_t length) {
    for (size_t end = offset + length; offset < end; offset += PAGE) {
        int value = rand_r(state), page[PAGE / sizeof(int)];
        memset(page, value % 4 ? value : 0, PAGE);
        if (value % 4 > 1) page[value % 1024] = value;
        memcpy(arena + offset, page, PAGE);
        memcpy(twin + offset, page, PAGE);
    }
}

static void compare_content(size_t offset, size_t length) {
    CHECK(memcmp(arena + offset, twin + offset, length) == 0);
}

/* Does what postcopy migration does: a userfaultfd of the program must see exactly the twin's missing pages. */
static void compare_missing_pages(size_t offset, size_t length) {
    int descriptor = call_kernel(SYS_userfaultfd, UFFD_USER_MODE_ONLY);
    struct uffdio_api api = {.api = UFFD_API};
    struct uffdio_register requests[] = {
        {{(uintptr_t)arena + offset, length}, UFFDIO_REGISTER_MODE_MISSING, 0},
        {{(uintptr_t)twin + offset, length}, UFFDIO_REGISTER_MODE_MISSING, 0},
    };
    CHECK(ioctl(descriptor, UFFDIO_API, &api) == 0);
    for (int index = 0; index < 2; index++) CHECK(ioctl(descriptor, UFFDIO_REGISTER, &requests[index]) == 0);
    /* Populating fails at a missing page. */
    for (size_t page = 0; compares_presence && page < length; page += PAGE) {
        CALL_ON_BOTH(madvise, offset + page, (size_t)PAGE, MADV_POPULATE_READ);
    }
    for (int index = 0; index < 2; index++) CHECK(ioctl(descriptor, UFFDIO_UNREGISTER, &requests[index].range) == 0);
    close(descriptor);
}

static void compare_in_child(size_t offset, size_t length) {
    int status;
    pid_t pid = fork();
    if (pid == 0) _exit(memcmp(arena + offset, twin + offset, length) != 0);
    CHECK(pid > 0 && waitpid(pid, &status, 0) == pid && status == 0);
}

static void map_both(size_t offset, size_t length) {
    CALL_ON_BOTH(mmap, offset, length, READ_WRITE, FIXED, -1, 0L);
    madvise(arena + offset, length, MADV_MERGEABLE);
}

/* One page, since the result for more depends on how the range is divided into mappings. */
static void move_page(size_t source, size_t destination) {
    int flags = MREMAP_MAYMOVE | MREMAP_FIXED;
    if (source == destination) return;
    CHECK(mremap(arena + source, PAGE, PAGE, flags, arena + destination) != MAP_FAILED);
    CHECK(call_kernel(SYS_mremap, twin + source, (size_t)PAGE, (size_t)PAGE, flags, twin + destination) != -1);
    map_both(source, PAGE);
}

static void run_step(unsigned *state, size_t slice_offset) {
    size_t length, offset = slice_offset + choose_range(state, SLICE_PAGES, &length);
    switch (rand_r(state) % 20) {
    case 0 ... 2: return write_both(state, offset, length);
    case 3 ... 5: return compare_content(offset, length);
    case 6: return CALL_ON_BOTH(madvise, offset, length, MADV_DONTNEED);
    case 7 ... 8:
        /* Every second page, as at the start of postcopy. Some discards bypass the C library. */
        for (size_t end = offset + length; offset < end; offset += 2 * PAGE) {
            if (length / PAGE % 2) call_kernel(SYS_madvise, arena + offset, (size_t)PAGE, MADV_DONTNEED);
            else madvise(arena + offset, PAGE, MADV_DONTNEED);
            call_kernel(SYS_madvise, twin + offset, (size_t)PAGE, MADV_DONTNEED);
        }
        return;
    case 9:
        CALL_ON_BOTH(madvise, offset, length, MADV_FREE);
        return write_both(state, offset, length);
    case 10: return map_both(offset, length);
    case 11: return CALL_ON_BOTH(mmap, offset, length, READ_WRITE, MAP_PRIVATE | MAP_FIXED, -1, 0L);
    case 12:
        CALL_ON_BOTH(munmap, offset, length);
        return map_both(offset, length);
    case 13:
        CALL_ON_BOTH(mprotect, offset, length, PROT_READ);
        compare_content(offset, length);
        return CALL_ON_BOTH(mprotect, offset, length, READ_WRITE);
    case 14:
        CALL_ON_BOTH(mlock, offset, length < 16 * PAGE ? length : 16 * PAGE);
        return CALL_ON_BOTH(munlock, offset, length);
    case 15: return move_page(offset, slice_offset + choose_range(state, SLICE_PAGES, &length));
    case 16:
        CALL_ON_BOTH(madvise, offset, length, MADV_DONTFORK);
        return CALL_ON_BOTH(madvise, offset, length, MADV_DOFORK);
    case 17: return rand_r(state) % 8 ? (void)0 : compare_in_child(offset, length);
    default: return compare_missing_pages(offset, length);
    }
}

static void *race_in_slice(void *argument) {
    size_t slice_index = (size_t)argument;
    unsigned state = seed * (SLICE_COUNT + 1) + slice_index;
    for (int step = 0; step < STEP_COUNT; step++) {
        run_step(&state, slice_index * SLICE_PAGES * PAGE);
        /* Gives registrations and evictions a share of the time. */
        usleep(rand_r(&state) % 4000);
    }
    finished_slice_count++;
    return NULL;
}

/* The results are ignored, since another thread may have unmapped a part of the range. */
static void race_across_slices(void) {
    static const int advice[] = {MADV_UNMERGEABLE, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_DONTDUMP, MADV_DODUMP, MADV_COLD};
    unsigned state = seed * (SLICE_COUNT + 1) + SLICE_COUNT;
    while (finished_slice_count < SLICE_COUNT) {
        size_t length, offset = choose_range(&state, ARENA_PAGES, &length);
        if (rand_r(&state) % 64 == 0) munlockall();
        madvise(arena + offset, length, advice[rand_r(&state) % (sizeof advice / sizeof *advice)]);
        madvise(arena, ARENA_PAGES * PAGE, MADV_MERGEABLE);
        usleep(rand_r(&state) % 8000);
    }
}

/* Fills most of both arenas. */
static int prepare_race(int uses_huge_pages) {
    unsigned state = seed;
    compares_presence = !uses_huge_pages;
    CHECK(prctl(PR_SET_THP_DISABLE, compares_presence, 0, 0, 0) == 0);
    CALL_ON_BOTH(mmap, 0, (size_t)ARENA_PAGES * PAGE, READ_WRITE, FIXED, -1, 0L);
    CALL_ON_BOTH(madvise, 0, (size_t)ARENA_PAGES * PAGE, MADV_HUGEPAGE);
    for (size_t index = 0; index < SLICE_COUNT; index++) write_both(&state, index * SLICE_PAGES * PAGE, 768 * PAGE);
    return madvise(arena, ARENA_PAGES * PAGE, MADV_MERGEABLE);
}

static int run_race(void) {
    pthread_t threads[SLICE_COUNT];
    finished_slice_count = 0;
    for (size_t index = 0; index < SLICE_COUNT; index++) pthread_create(&threads[index], NULL, race_in_slice, (void *)index);
    race_across_slices();
    for (size_t index = 0; index < SLICE_COUNT; index++) pthread_join(threads[index], NULL);
    compare_missing_pages(0, ARENA_PAGES * PAGE);
    compare_content(0, ARENA_PAGES * PAGE);
    return 0;
}
