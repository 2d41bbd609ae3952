/* The commands of program.c in which the kernel writes to a futex. */

#include <linux/futex.h>

static int increment_futex(char *word) {
    int operation = FUTEX_OP(FUTEX_OP_ADD, 1, FUTEX_OP_CMP_EQ, 0);
    return syscall(SYS_futex, &(int){0}, FUTEX_WAKE_OP_PRIVATE, 1, 1, word, operation);
}

static pthread_t owner_thread;
static pthread_barrier_t owner_barrier;

static void *own_mutex(void *mutex) {
    pthread_mutex_lock(mutex);
    pthread_barrier_wait(&owner_barrier);
    pthread_barrier_wait(&owner_barrier);
    return NULL;
}

static int create_robust_mutex(void *mutex) {
    pthread_mutexattr_t attributes;
    pthread_mutexattr_init(&attributes);
    pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
    return -pthread_mutex_init(mutex, &attributes);
}

static int lock_mutex(void *mutex) {
    CHECK(pthread_barrier_init(&owner_barrier, NULL, 2) == 0);
    CHECK(pthread_create(&owner_thread, NULL, own_mutex, mutex) == 0);
    pthread_barrier_wait(&owner_barrier);
    return 0;
}

/* Lets the owner exit, which must release the mutex. */
static int recover_robust_mutex(void *mutex) {
    pthread_barrier_wait(&owner_barrier);
    pthread_join(owner_thread, NULL);
    return (errno = pthread_mutex_trylock(mutex)) == EOWNERDEAD ? 0 : -1;
}
