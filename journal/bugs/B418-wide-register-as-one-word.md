# B418: the assembler took a wide name for its first word

**Found by** a trial with new programs: `eq same, a, b` found (1, 2) equal to (1, 3), and `forward 1` after `forward 0` assembled.

**Cause.** `b` meant all of `b` in four instructions, and `b.0` in the others.

**Fix.** A wide name means the whole everywhere, and is refused where one word is used: as an operand, an index, or the array of an access. A `read` or
`write` without a count is refused if its array is wider than its register. Unreachable instructions are refused too. The switch's validator
still accepts them, so binary programs keep running.

**What it uncovered.** The heavy hitters' read program jumped over its whole top-key update, and sent those bytes with each datagram. The fuzzers
require that a disassembly assembles, so the disassembler now prints unreachable instructions as comments.

**Tests.** `AssemblerTest.RefusesAWideNameWhereOneWordIsUsed` and `AssemblerTest.RefusesUnreachableCode`.
