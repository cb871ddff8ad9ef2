# B1022: the Debian package lacked the tutorial's files

**Found by** a tester who followed the manual from the installed package: 28 links were dead, and the tutorial had no examples.

**Cause.** Only `docs/` was installed, and not at its path in the repository.

**Fix.** The package has the README, the changelog, the examples, the journal and the `.proto` files, at their relative paths. The tutorial gives the compiler command for an installed package.

**Test.** `PackageTest.WorksOutsideTheCheckout` follows every relative link of the manual, and builds and runs the tutorial's program with that command.

**Cost.** The pages moved to `/usr/share/doc/capsule/docs`.
