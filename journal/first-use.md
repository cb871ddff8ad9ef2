# First use on a clean machine

## Problem

Every test ran as root, on a machine that already had the tools, with working disks and pipes. None of
the programs that link gRPC had run under a sanitizer.

## Method

A minimal Debian 12 in a chroot, as an unprivileged user with `sudo`: `scripts/demo`, the README, then
the tests. Separately, the manual's commands with common mistakes, and the three programs under ASan
and UBSan. The machine was shared and saturated.

## Findings

| Symptom | Cause | Fix |
|---|---|---|
| `alloc snapshot --clear -o DIRECTORY` lost the contents | The check before the clear created a file beside the path, not at it | Refuse a directory. After any later failure, save the snapshot in `$TMPDIR` |
| With standard output on a full disk, short results exited with 0 and long ones aborted | `fflush` was unchecked, and `fmt::print` throws | One write path, whose first error fails the command |
| `-o` replaced a FIFO or a symbolic link | The atomic write renames over its path | Follow links, and write to pipes and devices |
| `alloc watch \| head -1` did not end | SIGPIPE needs another write | Poll the descriptor |
| The allocator aborted under ASan: `aligned_alloc` paired with `operator delete` | Asio's feature detection depends on the include order. With glibc both reach `free`, so no test noticed | Define the macro for every file |
| `switch remove --force` was refused while most of a cell was dead | No switch is declared down then, and force required an empty switch | Force accepts any switch that does not answer |
| The dashboard took 3.1 s to load the block map of a switch with about 750 allocations | One get call for each | One list call when the switch holds a large share of the fleet's allocations: 0.19 s |
| The tutorial and the dashboard test failed | `jq`, the examples and `chromium-sandbox` were missing | Install or build them |

Two alternatives were rejected. Loading the snapshot back after a failed write would overwrite the
capsules that ran since the clear. Accepting IDs without leading zeros would let `alloc delete a`, with a
mistyped name, delete allocation 10.

## Not changed

| Measured | Result |
|---|---|
| Instructions of `capsule alloc list`, by callgrind | 70 M, of which the dynamic loader has 36% and the gRPC thread 49% |
| `alloc load` and `alloc snapshot` of a whole switch | 0.8 s and 0.5 s |
| `alloc list` of 3,008 allocations, as text and as JSON | 0.24 s and 0.38 s |
| CRLF, a BOM and other variants of the five file formats | None was misread |
| CPU time of the build in `scripts/demo` | 31 minutes |
