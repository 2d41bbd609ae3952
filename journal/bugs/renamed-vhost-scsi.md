# vhost-scsi under another device name went unnoticed

## Symptom

A model that reviewed the code found that such a VM kept evicting, although the device writes to pages that it has not
pinned. No loss was reproduced, for lack of the device.

## Cause

The client recognizes the device by the name of its node.

## Fix

Under `run`, `VHOST_SCSI_SET_ENDPOINT`, which precedes every transfer, unpools all memory until the device is closed.

For the C and Rust APIs, the client reads the device's minor number from `/proc/misc` for each scan, which compares
device numbers. It calls `fstat` only on tmpfs, ext4, XFS, Btrfs and F2FS, so that it [waits for no server](hung-file-server.md).
A node elsewhere is missed, but loses no write: while the module is loaded, [each page is tested](transfer-outlives-descriptor.md#a-descriptor-that-no-scan-sees).

## Cost

The memory of such a VM now shows as unpooled. It was never evicted. On a host with the module, a scan through the APIs makes
up to three more system calls per open file. A first version asked hidden mounts for their type too, which starts a thread and can
wait for 500 ms.

## Tests

`a_dma_device_keeps_present_and_later_ram_unpooled_until_it_is_closed` in `tests/run/pinning.rs` sends the request to an
emulated device, and fails on c2a0c93.
`eviction_stops_while_vhost_scsi_is_open_under_another_name` in `tests/kernel/pinned_pages.rs` lists another device as vhost-scsi,
and fails without the comparison. `eviction_stops_for_a_renamed_vhost_scsi_node_whose_module_is_loaded_late` failed while the number was read only once.
