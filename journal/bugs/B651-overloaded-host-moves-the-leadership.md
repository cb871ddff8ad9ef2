# B651: one overloaded host moved the leadership every 3 s

**Found by** [the site run](../site-run.md).

**Symptom.** One host with 128 of 2,048 switches had 65% steal. The leadership was transferred six times in 16 s, and tenants were hardly created.

**Cause.** Those switches answered every replica irregularly. Each replica counted the answers of the last 1.1 s, and the best of two others was often ahead of the leader for 0.8 s.

**Fix.** While it is behind, the leader counts every switch that has answered since 1.1 s before that began. A switch that it cannot reach causes a transfer as early as before.

**Tests.** `SwitchReachabilityTest`.
