/* The C interface of coldpool. Link with -lcoldpool.
 *
 * Every function is thread-safe and returns a negative errno on failure. NULL arguments give -EINVAL.
 *
 * The guest uses a registered region as ordinary memory: loads, stores, system calls, and
 * madvise(MADV_DONTNEED), after which the range reads as zeros. A forked child does not inherit it.
 * When a page cannot be restored, the process writes a line that starts with "coldpool:" and names the
 * address and the cause to standard error, and the access ends in SIGBUS.
 */

#ifndef COLDPOOL_H
#define COLDPOOL_H

/* Generated from crates/coldpool-capi by `UPDATE_EXPECT=1 cargo test -p coldpool-capi`. */

#include <stddef.h>
#include <stdint.h>

/**
 * A connection to one trust domain, and the regions that it manages.
 */
typedef struct coldpool_client coldpool_client;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

/**
 * Connects to the trust domain at `socket_path` and stores the new client in `*client`, or NULL on failure.
 *
 * One client per VM process. It reconnects by itself after a service restart.
 * -ENOENT or -ECONNREFUSED: the service is down. -EACCES: this uid may not join the domain.
 * -EPERM: this process may not create a userfaultfd. -ENOMEM: the host budget cannot admit another client.
 *
 * # Safety
 * The strings are NUL-terminated, and `client` is writable.
 */
int coldpool_connect(const char *socket_path, const char *vm_name, struct coldpool_client **client);

/**
 * Declares that the VM's vCPUs are offered VMX or SVM. Call it before one of them runs.
 *
 * Before Linux 6.13 it unregisters every region, with the errors of `coldpool_unregister_region`, and later
 * registrations give -ENOTSUP. After a failure, no vCPU may run. On later kernels it does nothing.
 *
 * # Safety
 * `client` is open.
 */
int coldpool_declare_nested_virtualization(struct coldpool_client *client);

/**
 * Manages a page-aligned private anonymous mapping, populated or not.
 *
 * -ENOMEM: the host budget cannot admit the region. -ENOTCONN: the service is down.
 * -ENOTSUP: the kernel makes pooling unsafe for this VM, and the mapping stays ordinary memory.
 *
 * # Safety
 * `client` is open. The caller unregisters or discards the region before `munmap`, `mremap`,
 * `MAP_FIXED`, `mprotect`, `mlock`, `MADV_DOFORK` or `MADV_GUARD_INSTALL` touches it.
 */
int coldpool_register_region(struct coldpool_client *client, void *address, size_t length);

/**
 * Treats the range as cold now, and returns the number of pages that left RAM.
 *
 * That is smaller than the range when pages are in use, the request is refused in part, or `timeout_ms`
 * passes. Other threads may read and write the range meanwhile. The timeout is checked between steps,
 * so on a host without a free core the call can return a second or two late.
 *
 * # Safety
 * `client` is open.
 */
int64_t coldpool_evict_range(struct coldpool_client *client,
                             void *address,
                             size_t length,
                             uint32_t timeout_ms);

/**
 * Sets the byte of `vector` to 1 for each registered page of the page-aligned range that has been touched.
 *
 * To `mincore` and the pagemap, a staged or evicted page looks untouched. A program that selects pages with them,
 * as a sparse snapshot does, calls this afterwards on their result.
 *
 * # Safety
 * `client` is open, and `vector` has one writable byte for each page of the range.
 */
int coldpool_mark_populated_pages(struct coldpool_client *client,
                                  void *address,
                                  size_t length,
                                  uint8_t *vector);

/**
 * Evicts in the background every page that was neither read nor written for `idle_ms`.
 *
 * 0, the default, turns this off.
 *
 * # Safety
 * `client` is open.
 */
int coldpool_set_idle_threshold(struct coldpool_client *client, uint32_t idle_ms);

/**
 * Limits what pooling may cost the VM, in millionths of its vCPUs' time: 20000 is 2%. 0, the default, applies the
 * service's `max_stall`.
 *
 * -EINVAL: `stall_ppm` is neither 0 nor from 100 to 1000000.
 *
 * # Safety
 * `client` is open.
 */
int coldpool_set_max_stall(struct coldpool_client *client,
                           uint32_t stall_ppm);

/**
 * Restores every page of the region and stops managing it. Only more allowance needs the service.
 *
 * -ENOMEM: the pages do not fit the budget. -EIO: a page cannot be restored. The region then stays managed.
 *
 * # Safety
 * `client` is open.
 */
int coldpool_unregister_region(struct coldpool_client *client, void *address, size_t length);

/**
 * Drops the region's contents and stops managing it, for teardown.
 *
 * # Safety
 * `client` is open.
 */
int coldpool_discard_region(struct coldpool_client *client, void *address, size_t length);

/**
 * Unregisters all regions and frees the client. On failure the client stays open.
 *
 * # Safety
 * `client` is open, and no other thread is using it.
 */
int coldpool_close(struct coldpool_client *client);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* COLDPOOL_H */
