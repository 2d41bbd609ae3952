# A refused first advice ended a running guest

## Symptom

An independent model tester of `coldpool run` booted a guest with `-machine mem-merge=off` under TCG. On a full host,
`qom-set /objects/pc.ram merge true`, or a new backend with `merge=on`, ended it with status 75. c2a0c93 does the same.

## Cause

A process's first advice always counted as its start. Polls before it were ignored, because QEMU's block drivers poll before it has RAM.

## Fix

Only QEMU's event loop polls its signalfd, so such a poll now ends the start even without an advice. With `-preconfig`, that loop also runs before
the machine exists. There the poll counts once QEMU has advised `MADV_DONTFORK` for a block below 1 MiB, which it does for each ROM even with `mem-merge=off`.
Any block would not do, because `-object` creates backends before that loop.

## Cost

None. A guest without KVM can still be ended this way if it has `-preconfig` and a machine without a ROM, or if its QEMU
is renamed or does not pass the signalfd to `ppoll`. QEMU 7.2 and 10.0 do.

## Tests

`a_refused_first_advice_ends_qemu_only_before_its_machine_runs` in `tests/run/startup.rs` fails without the fix.
So does `a_refused_first_advice_does_not_end_a_guest_after_preconfig`.
