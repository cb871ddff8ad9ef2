# B1225: large cache values are slow through an agent (open, part of B902)

**Found by** a tester of the clients.

**Symptom.** On loopback, 300 values of 64 KiB took 0.4 s to write and 0.8 to 1.2 s to read through an agent, and 0.05 s and 0.07 s by UDP. Nothing failed.

**Cause,** by reading. A reader's released count joins other output after 1 ms and goes alone after 4 ms, even if the writer's ring is full.

**Not built.** The count could leave as soon as half a ring is released. That changes the packets of every busy link, which needs a measurement between machines.

**Test.** `LinkTest.WriterOfAFullRingGetsRoomSoonAfterItsReaderHasEmptiedIt`, an expected failure on a fake clock. After 2 ms the writer has no room, and gets it at once with other output.
