# munlockall took a migration's destination out of the pool

## Symptom

An independent model tester of the clients migrated a guest by precopy into an admitted destination while the service was down.
With the capability `postcopy-ram`, the destination ran unpooled, and the kernel counted about 500 MiB in a budget of 300.

## Cause

QEMU calls `munlockall` when it checks for postcopy support. The library treated that like `mlock`, and released all RAM.
Registering it again needs the service.

## Fix

Pooled memory is never locked, so `munlock` and `munlockall` cannot change it. They now only make the library examine the
unpooled ranges again.

## Cost

None.

## Tests

`unlocking_leaves_memory_pooled_while_the_service_is_down` in `tests/run/plain_memory.rs` fails without the fix.
