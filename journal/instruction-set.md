# The instruction set and wire format

The budget is 250 ns per capsule including the socket, with one interpreter and no translation of
programs. These choices were made from that budget before any code existed. Where no number is given,
the alternative was reasoned about and not built.

| Decision | Alternative | Why |
|---|---|---|
| Fixed 8-byte instructions, run in place from the datagram | Variable length, decoded first | No decode pass or decoded copy. A program is sent once per datagram, so its size is shared by up to 20 capsules |
| Constants live in the register frame | An immediate flag per operand | One handler per opcode and no branch on the operand kind |
| Forward jumps | A predicate on every instruction | A cache miss skips 16 reads with one dispatch |
| A repeat count on `read` and `write` | One instruction per word | A 128-byte value is 1 dispatch and 8 bytes instead of 16 and 128 |
| The budget is a property of paths: ascending arrays, and at most 16 other instructions between accesses | Instructions assigned to physical stages | A program stays valid across resizes and moves. One forward pass checks every path |
| The interpreter suspends before a stage that is not open | A fast interpreter beside a stepping one | The tests that step by stage exercise the code that serves traffic |
| Bounds are latched by copying them into the capsules in flight when the match table changes | A reference count per capsule | The packet path pays nothing; a publication pays for at most 32 copies |

## Conditional updates

A pipeline cannot read a row's deadline and then go back to write its key, because the key is in an
earlier stage. `cas` alone cannot express "refresh if it is my flow, take it if it has expired". `claim`
does that in one read-modify-write, with the deadline in the high bits of the key's word. That works
with keyed resizing because linear hashing reads only the low 21 bits. `meter` exists for the same
reason: a token bucket needs compare, maximum and add on one word.

## Corrections

- Forwards first carried no proof of origin, so anyone who could reach a cache origin could write to it.
  Checking the source address would have dropped forwards right after a move. They now carry a SipHash
  of the token, and of the previous token during a rotation.
- The rate limit was first per allocation, which a tenant could multiply by creating allocations. It is
  now shared by a tenant's allocations on a switch.
- An empty source, or one with CR line ends (read as one comment), assembled to a bare `reply`. The first
  is now an error and the second works.

## Evidence

- The model test generates programs as text and runs them on a model that shares no code with the switch,
  under random layouts, windows and stage stepping. A second property compares the validator with an
  enumeration of all paths.
- With the version latch disabled, 41 of the 42 cases that change bounds at a stage boundary failed.
- libFuzzer with ASan and UBSan ran for 10 minutes each on datagrams (3.7 M inputs) and assembly text
  (6.4 M inputs) and found nothing. Three more minutes each, after the changes in
  [interpreter.md](interpreter.md), found nothing either.
