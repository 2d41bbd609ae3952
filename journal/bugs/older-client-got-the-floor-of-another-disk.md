# A client of release 0.2.0 got the floor of another disk

Found by an independent model tester of the operator's tools. Fixed for a reload, and open for a restart.

## Symptom

After an upgrade, `spill_dir` moved to a larger disk, with `spill_free_floor` as a percentage. `capacity` promised 650 MiB, a VM of 433 MiB was refused, and then nothing was admissible.

## Cause

That client keeps its file on the old disk until the disk fails, but applies the floor that comes with each new file. The new floor exceeded the old disk's free space, so those VMs could reserve nothing more, and gave up no memory.

## Fix

The service remembers on which device it first served such a connection. With a file of another device it sends the lower of the two floors, until the client asks for a file, which it then takes.
The tester's VM is now admitted.

## What remains

That memory ends with the connection. The client does not report its disk, and the packaged service [may not read its descriptors](removed-user-lost-grants.md#attempts), so after a restart it gets the new floor.
`capacity` also counts the new disk for such VMs until they report that theirs is full.

## Attempt

A prototype sent such clients no floor at all, which needs no knowledge of their disk. With six VMs of release 0.2.0 and a restart after the move, one run each:

| | A VM of 2/3 of the admissible size | Free on the old disk, whose floor was 10% |
|---|---|--:|
| As it is | Refused | 54 MiB |
| Prototype | Admitted | 0 |

It fills a disk that the host may need, so it was dropped. Keeping the old floor in the ledger was not built. It would not help if the upgrade and the move share a restart.

## Cost

None for newer clients.

## Tests

`kernel/spill_settings.rs`: `older_client_gets_the_higher_floor_of_a_new_disk_only_when_it_asks_for_a_file`, which fails without the fix, and
`known_issue_restart_gives_an_older_client_the_floor_of_another_disk`.
