# A bind-mounted private file entered a public base

Found by an independent model tester of isolation, at c2a0c93.

## Symptom

`base build DIRECTORY` included a host file that was bind-mounted into the directory, as containers and chroots do.

## Cause

`walkdir` compares the device of directories only. A bind mount from the same file system has the same device, so it passed even as a directory.

## Fix

Every entry's mount ID must be that of the input. Files are opened with `RESOLVE_NO_XDEV` and `RESOLVE_NO_SYMLINKS`, so one that
is replaced after the listing fails the build. Comparing the devices of files would not work on overlayfs, where they can differ from their directory's.

## Cost

None. Bases that were built from a directory with mounts must be built again.

## Test

`operator/base_inputs.rs`: `nothing_that_is_mounted_into_a_directory_enters_the_base`. It fails at c2a0c93.
