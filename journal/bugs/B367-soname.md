# B367: The library kept its soname although its structures grew

**Found by** the independent reviewer of B244, by reading.

## Cause

Fixes added members to public types: `Request` grew from 64 to 88 bytes, and `HeavyHitters` from 48 to 64. The library was still
`libcapsule.so.0.2`, so after a package upgrade a program that was compiled against 0.2.0 loaded it, and the library read and wrote
beyond that program's objects. The package and the Python module also still had the version 0.2.0.

The attempt to show a crash failed: the packaging test's consumer, compiled against 0.2.0, printed the right count with the new
library, with and without optimization. The sizes are measured.

## Fix

The version is 0.2.1, and the soname has all three numbers. Version 0.3.0 would have broken `find_package(Capsule 0.2)`.

## Test

`tests/packaging/package_test.sh` checks that the package has no `libcapsule.so.0.2`. It failed before the fix.

## Cost

A program that was linked with the shared library of 0.2.0 does not start until it is rebuilt. Running programs are not affected.
