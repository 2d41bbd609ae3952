# Reserved space that was not allocated

Found by independent model testers of the spill path and of the operator's tools.

## Symptom

`status` reported reservations, but VMs were stopped when other data filled the disk: after `spill_thin` was turned off, and after a
balance or a snapshot on btrfs.

## Cause

A client allocated only what its reservation grew by, so the part from thin mode never was. On btrfs, a balance or a snapshot makes the next
write of a preallocated block copy it, even in a `NOCOW` file.

## Fix

The client tracks the allocated length, and allocates the rest when the policy is no longer thin. If the disk has no space for it, the
reservation falls to what is allocated or written, the VM asks for memory instead, and the client tries again every 5 s.

A thin reservation now sets the file's length too, so space beyond `RLIMIT_FSIZE` no longer counts. A model tester of the clients had
seen a VM admitted on such space.

A client cannot prevent a balance, nor notice one in time. The service therefore accepts btrfs only with `spill_thin`. Without it the
service still starts, shows the reason, and admits no VM beyond the budget. That is the cost: a btrfs host must choose between
overcommit and a guarantee. It also ends the finding that shrinking a preallocated file on btrfs returned no space.

## Tests

`spill_reservations::end_of_thin_mode_*`, `spill_reservations::thin_space_beyond_the_file_size_limit_covers_nothing` and
`spill_reservations::btrfs_backs_no_overcommit_without_spill_thin`
