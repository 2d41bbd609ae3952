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
