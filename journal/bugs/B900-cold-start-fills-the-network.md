# B900: tenants that started at full load filled a slow network with plain UDP

**Found by** the author of the paced links. It is shorter now, and still open.

**How it was measured.** Two hosts in network namespaces, each with 4,000 packets/s and a queue of 200, started 175 tenants on 12 switches at 60,000 capsules/s for each host. A packet socket counted each kind of packet.
The machine had two to six times as many runnable threads as cores, so only the large steps are certain. Each figure is one run.

| With | Verified in the first 4 s | In the next 4 s |
|---|---|---|
| Nothing | 27, 15, 16, 16, 16, 15% | 89, 46, 13, 14, 14, 16% |
| A pause after each send behind a queue, because the least window of many channels is still too much | 39, 27, 16% | 99, 94, 20% |
| And the fixes of B960 and B963 | 22, 17, 22% | 75, 17, 50% |
| And a set-up that starts again after 250 ms, because a lost handshake cost 1 to 2 s. Requests for a lane back off | 20, 22, 47, 36, 35, 63% | 30, 41, 100, 74, 98, 100% |
| And probes in a random order. A full queue had dropped those of the same switches in each round, which then counted as silent | 35, 61, 65, 13, 24, 38, 32, 62, 61% | 92, 100, 100, 17, 44, 95, 100, 100, 100% |
| And no bypass behind a queue while the switch answers probes | 42, 74, 79, 47, 68% | 90, 100, 100, 61, 91% |

**A wrong guess:** that the collapse ends once the lanes exist. Bypasses kept it going. Links yield to a queue and bypasses do not, so the lanes fell silent, and further reads bypassed them.

**Tests.** `SetUpWindowTest`, `LaneSetTest`, `ProberTest.NoSwitchIsAlwaysLastInARound` and `SlowPathTest.BehindAQueueOnlyASilentSwitchIsBypassed`.

**Cost.** Behind a queue, a read whose link is starved times out instead of bypassing, and a dead switch is bypassed only once the probes show it. Capsules that must use UDP are slowed for 5 s after a move.

**What remains.** The probes need 0.3 s to show a queue, and the first datagrams of all channels overflow it before then. Lanes take 2 to 4 s. Only a budget for the whole host would prevent that, and its tenants share no state but the agent.

**Expected failure.** In `test_channels_that_start_at_full_load_on_a_low_packet_rate_get_every_reply`, 60 channels start on a host that sends 600 packets/s. In 20 of 21 runs, only 33 to 94% of their capsules got a reply,
against all if the lanes existed before the limit. It needs the kernel's queue and real time, so a pass does not fail it.
