# U5: a listed create vanished, and was granted under another ID

**Found by** [history runs under TSan](T4-cluster-under-sanitizers.md), whose starved switches fell silent. The other parts of U5 are in
[B267](B267-destination-serves-lost-epoch.md) and [B324](B324-export-from-home-counted-twice.md).

**Cause.** A cell lists a create once it has stored the record. If the switch then failed, the cell deleted the record and the next cell granted the create.

**Fix.** Once a create has an ID, its refusal is final. 4acd51a is the last commit in which it went on. The history checker no longer excuses a second ID.

**Rejected.** Hiding a record until it serves. Tenant deletion and the collection of orphans read the same lists, and must see it.

**Test.** `BetweenCellsTest.NoOtherCellGrantsACreateThatHasBeenListed`.

**Cost.** A create that reaches a cell in the 375 ms after its power loss is refused, although another cell has room.
