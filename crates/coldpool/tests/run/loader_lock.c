/* A library whose constructor, and so the loader's lock, waits for a thread's first calls. As a program, it loads one. */

#include <dlfcn.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#ifdef LIBRARY
static void *make_first_calls(void *unused) {
    pthread_mutex_t mutex;
    pid_t pid = fork();
    if (pid == 0) _exit(0);
    if (pid < 0 || system("true") != 0 || !fopen("/dev/null", "r") || pthread_mutex_init(&mutex, NULL) != 0) exit(1);
    return unused;
}

__attribute__((constructor)) static void wait_for_thread(void) {
    pthread_t thread;
    if (pthread_create(&thread, NULL, make_first_calls, NULL) != 0 || pthread_join(thread, NULL) != 0) exit(1);
}
#else
int main(int argc, char **argv) {
    return argc != 2 || !dlopen(argv[1], RTLD_NOW);
}
#endif
