/* The commands of program.c that create child processes. */

static int verify_memory(void *unused) {
    (void)unused;
    return verify_range(memory, size, 0) != 0;
}

static void *verify_in_thread(void *unused) {
    return verify_memory(unused) ? memory : NULL;
}

static int verify_in_threads(void) {
    pthread_t threads[4];
    void *failure;
    int result = 0;
    for (int index = 0; index < 4; index++) CHECK(pthread_create(&threads[index], NULL, verify_in_thread, NULL) == 0);
    for (int index = 0; index < 4; index++) result |= pthread_join(threads[index], &failure) || failure ? -1 : 0;
    errno = EBADMSG;
    return result;
}

/* The pause is longer than any after which the library registers a range. */
static int confine_child(void) {
    usleep(200000);
    return unshare(CLONE_THREAD) < 0 || (closefrom(3), verify_memory(NULL));
}

static void *spawn_helper(void *status) {
    char *environment[] = {getenv("LD_PRELOAD") - strlen("LD_PRELOAD="), NULL};
    pid_t pid;
    CHECK(posix_spawn(&pid, "/bin/true", NULL, NULL, (char *[]){"true", NULL}, environment) == 0 && waitpid(pid, status, 0) == pid);
    return NULL;
}

static int spawn_on_small_stack(void) {
    pthread_t thread;
    pthread_attr_t attributes;
    int status;
    CHECK(pthread_attr_init(&attributes) == 0 && pthread_attr_setstacksize(&attributes, sysconf(_SC_THREAD_STACK_MIN)) == 0);
    CHECK(pthread_create(&thread, &attributes, spawn_helper, &status) == 0 && pthread_join(thread, NULL) == 0);
    return errno = ECHILD, status ? -1 : 0;
}

static int unshare_in_new_session(int flags) {
    return setsid() < 0 ? -1 : unshare(flags);
}

static int run_child(const char *kind) {
    static _Alignas(16) char stack[MIB];
    int status;
    pid_t pid = strcmp(kind, "clone") == 0 ? clone(verify_memory, stack + MIB, SIGCHLD, NULL)
              : strcmp(kind, "syscall") == 0 ? syscall(SYS_clone, SIGCHLD, NULL, NULL, NULL, NULL)
              : strcmp(kind, "clone3") == 0 ? syscall(SYS_clone3, (uint64_t[8]){[4] = SIGCHLD}, 64L)
              : strcmp(kind, "_Fork") == 0 ? _Fork() : fork();
    if (pid == 0 && strcmp(kind, "session") == 0) _exit(unshare_in_new_session(CLONE_NEWUSER) != 0);
    if (pid == 0) _exit(strcmp(kind, "confined") == 0 ? confine_child() : verify_memory(NULL));
    if (pid < 0) return -1;
    errno = ECHILD;
    return waitpid(pid, &status, 0) == pid && status == 0 ? 0 : -1;
}

/* The child lives until the test closes the socket. */
static int leave_child(void) {
    char byte;
    pid_t parent_pid = getpid(), pid = fork();
    while (pid == 0 && getppid() == parent_pid) usleep(10000);
    if (pid == 0) _exit(read(STDIN_FILENO, &byte, 1));
    return pid;
}

static int continue_in_child(void) {
    pid_t pid = fork();
    if (pid > 0) _exit(0);
    return pid;
}
