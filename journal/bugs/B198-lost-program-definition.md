# B198: one-way capsules through the agent were dropped for good

**Found by** the independent tester of the clients. After a switch restart, or 20 ms of loss at a program's first use, none of
1,200,000 later one-way capsules executed.

**Cause.** The agent omits a program that it has sent before, and sent it again only in a retransmission. One-way capsules have none.

**Fix.** The agent's definitions expire every 25 ms. That works with switches of 0.2.0 too.

**Rejected.** Always including the program of a one-way capsule: the wire format does not tell the agent which those are. A refusal
from the switch would need a new message, and would itself need a timer in case it is lost.

**Test.** `TunnelTest.LostDefinitionIsRepeatedWithoutARetransmission` failed without the fix. The tester's script exits with 0 for both
triggers, and every later capsule executed.

**Cost.** Each program in use goes to each switch 40 times a second. Throughput between machines was not measured. A lost
definition still costs up to 25 ms of one-way capsules, which may be lost whenever the network loses a datagram.
