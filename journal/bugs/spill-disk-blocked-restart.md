# A failed or hung spill disk prevented restarts and reloads

Found by an independent model tester of the package, at c2a0c93.

## Symptom

With the file system of `/var/lib/coldpool` shut down, the unit could neither start nor reload. With it frozen, a killed service never
came back. VMs with no page on that disk then got no grant.

## Cause

- `StateDirectory=` makes systemd access the directory before each start.
- `ExecReload=` ran `serve --check`, which creates a spill file. A reload also read every base, and the manual puts bases on that disk.
- A thread that waits for a frozen file system survives `SIGKILL`. It kept the lock and the connections, and systemd saw no exit.
- A disk that was unmounted looked like a wrong `spill_dir`, which failed the start.

## Fix

A child process makes every call on the disk, and keeps each file open until the service has closed its own descriptor. The unit has
`KillMode=process`, so that no restart waits for that child. A tmpfiles rule creates the directory. A thread with a descriptor table of
its own was considered: it would free the lock, but still keep the process from being reaped.

Removing `StateDirectory=` also removed the unit's order after the disk's mount. An independent model tester showed that the bases on a late disk
were then skipped, so the unit has `After=` for that mount.

Bases are read with a timeout, and a reload keeps a configured one whose disk fails. A missing directory fails only a start without VMs.

## Cost

One more process. `ProtectSystem=` is `full` instead of `strict`, so file permissions alone keep the service from writing below `/var` and `/srv`.
systemd no longer corrects the directory's owner at each start, only at boot and installation.

## Test

`kernel/restart_with_failed_disk.rs`, and `unit_neither_touches_the_spill_directory_nor_waits_for_it` in `operator/reload.rs`.
