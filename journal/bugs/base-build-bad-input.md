# `base build` accepted a truncated qcow2 image, and aborted on a malformed GPT

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

An incomplete download replaced a good base, with exit status 0. A GPT header with 2³² entries aborted the program.

## Cause

`qemu-img convert` reads clusters beyond the end of the file as zeros. The GPT library allocates what the header says, and panics if every partition starts at sector 0.

## Fix

`qemu-img check` finds missing tables, and `qemu-img map` an incomplete last cluster. The GPT header is checked before its entries are read, and its backup is used otherwise.

## Cost

An image with other reference count errors is refused too.

## Test

`operator/base_inputs.rs`: `truncated_qcow2_image_is_refused`, `malformed_gpt_header_is_replaced_by_its_backup`. Each fails at c2a0c93.

## A truncated compressed cluster

Another model tester found that a zlib image without its last 700 bytes still passed. `qemu-img map` gives no offsets for compressed clusters, and zlib decodes the zeros beyond the end of the file to wrong bytes.
Cuts of 100 to 700 bytes were accepted, and with zstd none that lost data. The tables cannot show a cut within the last sector, and an image that QEMU has written need not end with a whole one.

So a compressed image is copied with other bytes appended, and `qemu-img compare` must find the same content. That costs the space of the copy, and a second decompression.
The test is `qcow2_image_whose_last_compressed_cluster_is_truncated_is_refused`.
