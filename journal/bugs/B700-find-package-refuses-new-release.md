# B700: a project that followed the manual did not find release 0.3.0

**Found** by reading the manual against the package. `find_package(Capsule 0.2 REQUIRED)`, as in the manuals of 0.2.1 and 0.3.0, failed.

**Cause.** The version file accepted only the same minor version. The test's project had been changed to 0.3 with the version number, which hid that.

**Fix.** It accepts any earlier version with the same major version. The soname still differs for each release, so a program must be rebuilt.

**Test.** `tests/packaging/package_test.sh`, whose project asks for 0.2 again.
