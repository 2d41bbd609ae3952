# An idle file on a hung file server froze the guest

Found by independent model testers of the spill path and of `coldpool run`.

## Symptom

With one `O_DIRECT` file open on a server that did not answer, loads of evicted pages, `open`, `mprotect` and `evict_range` waited until it returned.

## Cause

Every scan for [direct I/O without pins](../direct-io.md) called `fstatfs` and `fstat`, which ask the server. The control thread frees segments for faults,
and it blocked there under a lock that other calls need.

## Fix

`name_to_handle_at` gives the file's unique mount ID, and `statmount` that mount's type. Neither asks the file system. For a mount that the process cannot see,
as after `chroot`, one thread per mount calls `fstatfs`. The type counts as unsafe until that returns, and scans wait for it during its first 500 ms.

| Rejected | Reason |
|---|---|
| A cache by descriptor number, or by the mount ID of `fdinfo` | Both are reused, and a stale entry loses writes. |
| `statx` with `AT_STATX_DONT_SYNC` | A file system may ignore the flag. |
| Giving the thread a duplicate | Closing it releases the program's record locks. It opens an `O_PATH` descriptor instead. |

## Cost

The file's type is no longer read. A block device whose node lies on an unlisted file system, and not in `/dev`, therefore stops eviction.

## Test

`hung_file_server_blocks_no_call_and_no_fault` in `crates/coldpool/tests/kernel/plain_references.rs`.
