# Do the regression tests fail with the first release?

A test that was written after its fix may never have failed. These ran against `ff33910` in one of two ways:

- **Program**: the present test, with the old program in place of `target/debug/coldpool`.
- **Source**: a test that links the client, copied into the old tree with its helpers, and adapted to the old interfaces.

| Defect | Test | Way | Result with `ff33910` |
|---|---|---|---|
| Incoming postcopy | `run/postcopy.rs`, `run/races.rs` | Program | The migration never completes; the races fail at seeds 0 and 3 |
| Direct I/O that rules out spilling | `vm_with_unpinned_direct_io...`, `a_descriptor_that_rules_out_spilling...`, `doctor_fails_for_a_spill_directory...` | Both | The VM is admitted, the open succeeds, and `doctor` does not object |
| Failed spill disk | `failed_disk_harms_no_vm...` | Program | `SIGBUS` at the allowance |
| Full btrfs | `reservation_on_btrfs...` | Source | `SIGBUS` at the allowance; the same test passes on ext4 |
| Zero pages on Linux 6.8 | `kernel_with_an_unavoidable_bug...` | Source | The region is registered although `uname` reports 2.6. No 6.8 kernel was available, so the death itself was not shown: [6.12 is required](zero-pages.md) |
| Pinning | `run/pinning.rs` | Program | `EFAULT` from AF_XDP; memory stays registered under VFIO |
| Nested virtualization, kernel bugs | `run/nested_virtualization.rs`, two tests of `doctor` | Program | They fail, but the old program also ignores the declared kernel version |
| Hung service | `the_first_advice_waits...`, `later_calls_wait...` | Program | Both waits exceed their limits |
| Descriptors | `segments_take_none...`, `segments_leave_half...` | Source | Both fail; the second leaves 1 of 100 descriptors |
| 2^32 spill writes | `generation_wraps_around...` | Source | The write after generation 2^32 − 1 fails with `Exhausted` |
| Core dumps | `core_dump_...` | Source | Guest bytes in several dumped mappings |
| NUMA policy | `pages_stay_on_the_node...` | Source | The staging area has the default policy, while the region is bound to a node |
| Reading untouched RAM | `run/status_after_migration.rs`, `zero_pages_are_bounded...` | Both | 1,043 MiB reported for 174 MiB in RAM |
| Exit status of `evict` | `evict_command_fails...` | Both | No message |
| Dumps for `estimate` | Three tests of `operator/estimate.rs` | Program | All fail |

## The method of a fault round

In a round, each VM's threads race reads, writes, discards, direct I/O and evictions, and stream a digest of every page that they write or read.
The harness replays the stream against a model of ordinary memory. It fails if a memfd appears in two trust domains, unless that is a complete,
unmapped copy of a base file. Another thread plugs in memory, takes it out of the pool and unplugs it. `--no-reconfiguration` leaves out that thread,
direct I/O, budget changes and the frozen disk.

A VM may stop only because a read of its own damaged spill file failed. Every thread must finish an operation during each outage of the service
and after each thaw. At the end, every VM must be admitted, and the service must publish and compact again.

One thread discards evicted pages while a fault, readahead, prefetching or an explicit restore loads them, and then reads them.
With VMs of at least 128 MiB, the default, a round lasts until it has seen a readahead worker. Smaller VMs rarely have memory for one.
