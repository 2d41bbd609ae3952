# `doctor` passed damaged bases, and users who may join no domain

Found by an independent model tester of the operator's tools, at c2a0c93.

## Symptom

It exited with 0 although the service had skipped a base, or although the calling user's VMs would run unpooled. For that user it failed the spill directory, which only the service opens.

## Cause

It had no such checks.

## Fix

It verifies the configured bases, reports skipped ones, and tests the user's access to the sockets.

## Cost

With `--config`, it reads every base.

## Test

`operator/base_delivery.rs`: `doctor_fails_for_a_damaged_base`. It fails at c2a0c93.
`operator/socket_access.rs`: `doctor_tells_a_user_whether_a_domain_is_open`. It fails at c2a0c93.
