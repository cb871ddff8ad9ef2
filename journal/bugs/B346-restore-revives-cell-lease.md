# B346: a restore revived the cell lease of a lost epoch

**Found by** the independent reviewer of B336's fix.

**Symptom.** A switch was cut off with most of its witnesses and declared down. The store was restored and the partition ended. With a backup from
before the loss, the lost epoch acknowledged about 50,000 writes during the halt. With a later one, it acknowledged up to 50 during the recovery.

**Cause.** The halted leader granted cell leases from its outdated records. And the recovery's Configure emptied the list of cell peers before its
removals had run, while B336 had deferred only the witnesses.

**Fix.** A halted leader renews only a lease that the switch still holds. A switch without a lease gets none from a new membership until its revoked
allocations are removed. That replaces B336's deferral, and also covers a smaller membership whose earlier grants suffice.

The opposite mistake was next to it: a halted leader excluded the switches that its ledger had as down, which paused one that had returned since the backup.

**Rejected.** Granting nothing during a halt would pause the survivors of a half-failed cell. Deferring the cell peers would also defer whom the switch grants to.

**Test.** Both `RestoreDuringPartitionTest` cases and `AHaltedCellPausesNoSwitchThatItsLedgerHasAsDown` failed without the fix. The reviewer's cases pass.

**Cost.** During a halt, a switch whose lease has ended needs half of its peers to resume.
