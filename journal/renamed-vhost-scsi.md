# vhost-scsi under another device name went unnoticed

## Symptom

A model that reviewed the code found that such a VM kept evicting, although the device writes to pages that it has not
pinned. No loss was reproduced, for lack of the device.

## Cause

The client recognizes the device by the name of its node.

## Fix

Under `run`, `VHOST_SCSI_SET_ENDPOINT`, which precedes every transfer, unpools all memory until the device is closed. The C
and Rust APIs still depend on the name.

## Cost

The memory of such a VM now shows as unpooled. It was never evicted.

## Tests

`a_dma_device_keeps_present_and_later_ram_unpooled_until_it_is_closed` in `tests/run/pinning.rs` sends the request to an
emulated device, and fails on c2a0c93.
