# Incompressible idle pages were compressed repeatedly

## How it showed

An independent model tester of [the fix that keeps such pages spillable](incompressible-idle-pages.md) left an isolated VM with 512 MiB of cold
incompressible pages. It and its service used 66% of a core at a threshold of 1 s, and 17% at 5 s. `status` said that no page had been found idle.

## Cause

The client dropped each batch and marked its chunk until a page left the staging area. The idle policy knew nothing of the mark, so its next probe
returned the pages to the guest, which cleared it, and found them cold again.

## Fix

The mark is now a phase of the chunk's probe. The pages stay staged, which proves that they have not changed. The phase ends when half of them have been
touched or spilled. If the chunk also has resident pages, which may turn cold, it ends after 4 thresholds, and that delay doubles up to 256.
`status` says that the idle pages do not compress.

A bit per page would avoid every repetition, but each kind of probe would have to pass over the marked pages.

## Cost

Pages that turn cold in a chunk with incompressible ones wait for that delay. A guest pays one probe fault for each incompressible page that it touches again.

## Test

`idle_incompressible_pages_are_published_again_only_after_a_change`.
