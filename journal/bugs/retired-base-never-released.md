# A retired base was never released

Found by an independent model tester of bases, at c2a0c93.

## Symptom

A removed base stayed in RAM on a nearly empty host. So did 17 replaced bases of one VM, and a base with one page whose fingerprint collided with another page of its replacement.

## Cause

A segment of references can expand a hundredfold, a round could not split a source, and an overcommitted host has granted nearly all of its memory.
A client holds at most 32 copies, and refused the outputs that needed more. Compaction trusted fingerprints, and repeated the move that the client had rejected.

## Fix

A round copies as many pages as its growth permits, and the next continues. It encodes only with the bases that each holder can still take; raising the client's limit would not have helped running VMs.
After two rounds with rejected moves, a segment's remaining pages are copied without bases and without deduplication.

## Cost

When more than 16 bases of one VM are replaced at once, the pages of the excess ones are stored without a base.

## Test

`kernel/full_host.rs`: `retired_base_is_released_although_one_segment_expands_beyond_the_working_memory`. `bases.rs`: `vm_with_more_than_half_of_the_permitted_bases_...` and `page_that_collides_...`.
