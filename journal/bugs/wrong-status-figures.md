# Three wrong figures in `status`

## How it showed

Independent model testers of the client and of the operator's tools saw 16 EiB resident, almost no stall time for a thread that slept in faults,
and a `SAVED` that equalled `STORED` while nothing was shown as evicted.

## Cause

- A split counts the chunks on both sides anew, but took only the second one's zero pages out of the VM's total, which then underflowed the resident size.
- A fault that waits for a readahead worker is woken without a refault being recorded.
- The table computed the saving a second time, without the segments of VMs that have yet to report.

## Fix

The split clears both counts. The wait of every deferred fault counts as stall time. The table prints `get_saved_bytes`.

## Cost

Stall time is higher for guests that read in sequence, so its alert can fire sooner.

## Tests

`split_at_a_chunk_boundary_keeps_the_resident_size_exact`, `wait_for_a_readahead_worker_counts_as_stall_time` and
`status_shows_no_saving_for_a_vm_that_has_not_reported`.
