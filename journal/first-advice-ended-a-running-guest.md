# A refused first advice ended a running guest

## Symptom

An independent model tester of `coldpool run` booted a guest with `-machine mem-merge=off` under TCG. On a full host,
`qom-set /objects/pc.ram merge true`, or a new backend with `merge=on`, ended it with status 75. c2a0c93 does the same.

## Cause

A process's first advice always counted as its start. Polls before it were ignored, because QEMU's block drivers poll before it has RAM.

## Fix

Only QEMU's event loop polls its signalfd, so such a poll now ends the start even without an advice. With `-preconfig` it does not,
because that loop runs before the machine has RAM.

## Cost

None. A guest without KVM that starts with both `-preconfig` and `mem-merge=off` can still be ended this way, and so can one whose QEMU
is renamed, or does not pass the signalfd to `ppoll`. QEMU 7.2 and 10.0 do.

## Tests

`a_refused_first_advice_ends_qemu_only_before_its_machine_runs` in `tests/run/startup.rs` fails without the fix.
`known_issue_a_refused_first_advice_ends_a_guest_after_preconfig` shows what remains.
