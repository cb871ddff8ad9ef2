# B727, B821: a process at another address was taken for a switch

**Found by** the independent testers of the ledger and of the operator's tools.

**Symptom.** A new host took the ID 4 of a removed switch. The former host was registered as switch 5 while its process still ran
with ID 4. The healthy switch 4 then lost its contents every 0.8 s, and executed over 12,000 capsules of an epoch after its loss notice.

**Cause.** The leader attributed heartbeats, reports, exit reports and probe requests by their switch ID alone. A new incarnation or an exit
report proves a crash only because one process at a time holds a node address, and nothing compared that address.

**Fix.** `SwitchMonitor::CheckSender` drops each such message unless its authenticated `sender` is the registered node address of its
ID. The leader calls it once, before every part that hears switches, and after the retired switches of a recovery, which are known by their
addresses. A follower keeps reports for the next leader by their sender, so that a stranger cannot replace them. A lease holder counts a grant only from
the address of its grantor. A grantor already required the holder's incarnation. Probes name the expected ID, so the process logs its mistake and the
leader raises `switch_id_mismatch`. A process of release 0.3.0 echoes the new field too, so it raises the same alarm.

The replicas' counts of reachable switches are by address, and are the same for every replica. They need no check.

**Test.** `tests/faults/leases/test_reused_switch_id.py` has the former process, a fresh one and an exit report. All three lost the contents
before. `LeaseHolderTest.IgnoresAGrantFromAnotherAddressThanThatOfItsGrantor` covers the holder.

**Cost.** One string comparison for each message, and up to 6 bytes in each probe and heartbeat.
