# B5: `read _, array[i], 2` overwrote a local

**Found** by the independent tester of the switch. The second word went to the register after `_`.

**Cause.** `_` is an ordinary local of one word. By reading, a range of implicit locals could also run across it.

**Fix.** The assembler refuses a repeated access whose registers include `_`, and says to declare a local.

**Test.** `AssemblerTest.RefusesARepeatedAccessThatIncludesTheDiscardRegister`. It failed without the fix. The script
`discard_destination_overwrites_register` exits with 0, and so does its control.

**Cost.** Such a program no longer assembles.
