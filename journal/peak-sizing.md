# Sizing for the peak

## Problem

`available_bytes` describes the present. A scheduler that places VMs by it at night fills a host that spills at the next peak. Operators need the working sets, the stall and
the room for more VMs at the busiest time of the last day.

## Decision

A thread of the service samples the status every idle threshold, between 1 and 10 s. The history is a pure function of those samples, and is tested in simulated time.

| Choice | Alternative | Why the alternative lost |
|---|---|---|
| The peak is the sample with the most RAM per byte of guest memory | The sample with the most RAM | With 40 VMs at 80% by day and 70 at 50% by night, the night would be the peak, and would promise 54 more VMs in 62 GiB where 7 fit |
| A sample with less than half of another's guest memory is the lower one | Compare all samples | Two busy VMs on a new host would size it for a day |
| The room is what the budget holds at that share, less the guests of now | The free RAM at the peak | A scheduler that adds the VMs would be offered the same room until the next peak |
| A VM counts after 30 idle thresholds | From its start | A VM starts with all its pages in RAM, and each start would be the day's peak |
| Spilled pages count as required RAM | Only RAM | A full host would always seem to have just enough |
| One sample per hour is kept, in a file of the runtime directory | In the service's memory; or in each client | An upgrade at night would forget the peak. A client knows only itself, and the peaks of VMs do not coincide |
| A VM's peaks are in the detailed metrics | In the default ones | 300 VMs would need 4,000 series instead of [under 3,000](metrics-per-vm.md) |

The stall of the host is the mean over its VMs, since a sum over 300 says nothing about one. The prediction leaves 1/32 of the budget unused, twice the watermark at which reclaims begin.

## Check

`coldpool-sim day --seed 4242 --vms 16x128MiB --threshold 2s --start 13h --length 90m --warm-up 70m --overcommit 0.8` with real pages, at `d9b4388`, and then the same with the predicted VMs added.
One run each, on a machine with a load average of 70. The budget is 2,560 MiB, and the kernel's figure includes the disk.

| VMs | Guests, of the budget | Required at the peak, by the service | Highest by the kernel, after the warm-up | On disk | Predicted room |
|--:|--:|--:|--:|---|--:|
| 16 | 0.80 | 1,330 MiB | 1,332 MiB | Nothing | 13 VMs |
| 29 | 1.45 | 2,467 MiB | 2,538 MiB | At most 2 MiB in the last half hour | 0 |

All 29 VMs started with every page in RAM, which sent up to 86 MiB to the disk. That had returned before the day's peak at 14h, except for 2 MiB.

## Limits

The new VMs are assumed to behave like the present ones. A host with plenty of room reclaims less than a full one, so its prediction errs on the low side.
A domain's quota limits the prediction only through admission.

## An example

The peak is the time at which the guests needed the most RAM for their size, and new VMs are assumed to need the same share. A VM counts in the peaks after 30 idle thresholds, which is an hour by default.

For example, a host of 768 GiB has a budget of 700 GiB and 300 VMs of 2.25 GiB, which need 65% of their size at the peak, as [60% cold guests did](peak-sizing.md#check).
Less the service's reserve and a margin of 1/32, about 672 GiB hold 1,034 GiB of such guests. That is 159 more VMs, for which the host needs about 450 GiB of [spill space](../docs/operations.md#sizing).
