# B767, B770, B774: a relay chose its way to the switch without evidence

**Found by** a tester of tenants on other hosts.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| B770 | At a round trip of 30 ms, stopping the agent ended all service | A greeting had 75 ms before a tunnel took over for good. The tunnel repeated after a fixed 10 ms, so its window stayed at 4 segments | `LinkConnector` takes a tunnel only after a probe's answer and three more round trips. A tunnel measures its round trip, and gives way to TCP |
| B767 | With a path MTU of 1,280 and no ICMP, 800 of 960 capsules timed out | Each new link got its small greeting, and stalled at its first large segment | The link after a broken one has small segments. The agent's has after two |
| B774 | A firewall that rejected for 0.4 s ended the lane | A reset and an ICMP error passed for the switch's end | Only the switch's own refusal, or 10 s, ends it |

Small segments for every link were rejected: with an MTU of 60,000 they would take 48 times the packets. Deleting the tunnel was rejected, because lanes must continue when TCP stops.

**Tests.** `LinkConnectorTest`, `SegmentStreamTest.FillsItsWindowAtALongRoundTrip` and `test_link_paths.py`. `OwnRelayTest.KeepsTryingUntilItsTimeoutIfBothProtocolsAreRefused` replaces a test that demanded B774.

**Cost.** A silent small MTU delays a host's capsules twice by 0.3 s. The lane of a crashed switch lasts until its restart or for 10 s, as after a loss of power. A tunnel's header has 8 more bytes.
