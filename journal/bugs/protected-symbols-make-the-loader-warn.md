# Protected symbols made the loader warn

## Symptom

An independent model tester of `run` built a program that is not position-independent and stores the address of `munmap`. glibc 2.36 warned of a "direct reference to protected function".
The program still worked, and 0.2.0 printed nothing.

## Cause

[The library's `syscall`](symbols-of-other-libraries.md) must reach the library's own functions, so 18 of them had protected visibility.

## Fix

Those functions are private, and each exported symbol is a wrapper that calls one. It costs one more call.

## Tests

`the_loader_is_silent_for_a_fixed_position_program_that_stores_function_addresses` in `tests/run/other_callers.rs` fails without the fix.
