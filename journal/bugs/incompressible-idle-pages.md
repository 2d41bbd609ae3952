# Idle incompressible memory ended admission

## How it showed

An independent model tester started VMs that wrote random data and went idle, with the packaged settings. New VMs were refused at about the size of the
budget, beside an empty spill disk, and `SAVED` was negative.

## Cause

Only jobs under pressure dropped a batch without gain. Idle eviction committed it, and segments cannot be spilled, so they count in a VM's minimum.

## Fix

An isolated VM with a spill file drops such an idle batch, and goes on with the next. The pages stay staged, so they are the first to be spilled.
Their chunk is [rarely published again](repeated-publication-of-incompressible-pages.md). [A domain that shares pages](incompressible-pages-in-a-sharing-domain.md) needed another rule.

## Cost

Up to an eighth of such a batch is not saved.

## Tests

`idle_eviction_leaves_incompressible_pages_spillable`.
