# Finding the preload library

## Problem

`coldpool run` needs a shared library for `LD_PRELOAD`. It must work from `cargo build`, from the Debian package and
after `cargo install --git`, and the last one installs executables only.

## Options

| Option | Outcome |
|---|---|
| Look for `libcoldpool_preload.so` beside the executable | Nothing is there after `cargo install`, or after someone copies the one file. A stale library can sit beside a new executable. |
| Artifact dependencies (`artifact = "cdylib"`) | The right tool, but nightly only. Not tried. |
| Preload the executable itself | Not tried: glibc refuses to load a position-independent executable as a library, and the service would interpose its own `mmap`. |
| A second `[[bin]]` linked with `-shared`, which `cargo install` would copy | Tried on a toy crate, and my favourite: one build, one file. It loads and interposes in a debug build. With thin or fat LTO the link fails with `relocation R_X86_64_TPOFF32 ... cannot be used with -shared`. I had expected that only under fat LTO; rustc compiles the standard library's thread-locals for an executable in both. |
| Depend on the library crate and include `deps/*.so` | Relies on the layout of cargo's target directory, and the file does not exist under `cargo check`. Not tried. |
| Build it with a second cargo in `build.rs`, and embed it | Chosen. It compiles the client and its dependencies twice. |

## From bytes to a path

The loader needs a path. Extracting to a cache directory needs a directory that is writable, not `noexec` and safe
from other users, and libvirt's uid has no home. So `run` writes the bytes to a sealed memfd and preloads
`/proc/self/fd/N`. The descriptor stays open across `exec`, which keeps wrappers such as `numactl`, `setpriv` and
shell scripts working.

The memfd has two costs. It takes 1.6 MB in a release build, [outside the budget](bugs/copies-of-the-embedded-library.md). And a child
process that closes inherited descriptors makes the loader print a complaint. A file has neither, so the Debian
package installs one, and `run` prefers `../lib/coldpool/libcoldpool_preload.so` relative to its own directory.

## Children that cannot load it

QEMU closes all descriptors before it runs a network script, and GLib marks them close-on-exec, so each helper printed a loader error.

| Option | Outcome |
|---|---|
| Remove the library from `LD_PRELOAD` once it is loaded | Breaks wrapper scripts. |
| Remove it at the first advice | QEMU runs network scripts before it creates RAM. |
| Preload `/proc/PID/fd/N` | Fails after a change of uid, and once a daemonizing parent has exited. |
| Interpose `execve`, `execv`, `execvp` and `execvpe`, and remove the entry if the new program could not open it | Chosen. It also covers an installed library after `chroot`. |

## Where `run` finds the library

The library is `../lib/coldpool/libcoldpool_preload.so` relative to the
executable's directory if that exists, as in the Debian package. Otherwise it is a copy embedded in the executable, which the VMs of one user share. That is passed as an
inherited descriptor, which a wrapper between `run` and the VMM must leave open. A child that closes it runs without the library,
and its loader prints a warning only after a file action of `posix_spawn`.
