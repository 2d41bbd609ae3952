# What `8G` means

## Problem

An operator writes the budget as `8G`, `8GB`, `8GiB`, `8 gib` or `75%`. The decimal and the binary reading of `8G` differ
by 7.4%: 48 GiB of a 700 GiB budget, or about 190 of the pooled guests that `estimate` reports on. A wrong reading gives no
error. The host just admits fewer VMs, or spills earlier.

The numbers that an operator compares the budget with are all binary: QEMU's `-m 8G`, systemd's `MemoryMax=8G`,
`free -h`, and the `kB` of `/proc/meminfo`.

## Options

| Option | `8G` | `8GB` | Verdict |
|---|---|---|---|
| `bytesize`'s default parser, the first plan, since the crate already formats sizes | 8 × 10⁹ | 8 × 10⁹ | Disagrees with QEMU silently |
| `bytesize` with `short_units(Iec)` | 8 × 2³⁰ | 8 × 10⁹ | The convention of coreutils, but one letter then changes the budget, and "768 GB" of RAM is binary |
| Refuse all but `GiB` | error | error | Safe, but rejects the most common spelling |
| `parse-size` in binary mode | 8 × 2³⁰ | 8 × 2³⁰ | Chosen. It also reports overflow, where `bytesize` saturates |

The cost is one more dependency, and that someone who means a decimal `GB` gets 7.4% more. Output always says `GiB`, and
`serve --check` prints the byte count.

## Neighbouring traps

- QEMU reads `-m 8192` as MiB, and systemd reads a bare number as bytes. Scripts do pass exact byte counts, so a bare
  number is accepted, but only from 1 MiB on. `8` and `8192` are refused with the spellings to choose from.
- `humantime` reads `5M` as five months. Beside `8M` for a size that is an easy slip, and segments would never settle. A
  duration is therefore limited to 28 days, and the error says what `M` means.
- `1,5G` is refused rather than read as 15 or 1.5.

`crates/coldpool/tests/operator/configuration.rs` checks each spelling as an option and in a file.
