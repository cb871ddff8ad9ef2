# B620: a program could fail to load, depending on the size of its code

**Found** by CI: two test programs exited with "cannot apply additional memory protection after relocation: Cannot allocate memory". Memory was not short.

**Cause.** `readelf -l` showed that both programs' code ended 4 bytes before a page boundary. mold 1.10 then puts `.tbss`, which starts the RELRO segment, at the end of the next page,
and the first mapped section in the page after that. The loader's `mprotect` of the unmapped page fails. Any program or library with `.tbss` but no `.tdata` can be affected by any commit.

| Link of a small program with each of 4,096 code sizes | Does not load |
|---|---|
| mold's default | 4 |
| `-z separate-code`, which starts the data at a page boundary. Chosen | 0 |

The affected `isa_test` passes when its objects are linked with that option. Dropping RELRO would also work, but would leave the relocated tables writable.
