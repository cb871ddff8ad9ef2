# B963: after each move, the window for the set-up of lanes throttled capsules that had to use UDP

**Found by** a tester of links. The client's host had an agent and the endpoint's had none. Of 3,000 forwards/s, up to 2,366 were refused after a move, and others waited for 1.3 s.

**Cause.** Only time lifted the window of 2 datagrams, in 2.8 s, although the channel had its lane and the path had no queue.

**Fix.** On a path without a queue it ends with the lane, or after the 0.4 s that the probes need to show a queue.

**Tests.** `SetUpWindowTest` replaces a test that required the doubling with time.
