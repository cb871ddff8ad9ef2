# B82: Racks that were off delayed loss notices

**Found** by the independent tester of the switch. With 4 of 12 racks off, `lost` took 2.6 s and a third of the creates
were refused.

**Cause.** Probes that waited for ARP filled the send buffer of the allocator's one datagram socket.

**Fix.** The message bus uses `SendAdmission`; see B63-dead-endpoints-block-replies.md. In the script the slowest notice
then took 1.15 s, and none of 147 creates was refused.

**Test.** `DeadPeerTest.NodeMessagesReachALiveHost`. It failed without the fix. The script
`powered_off_racks_block_probes` exits with 0, and so does its control.

**Cost.** As for B63.
