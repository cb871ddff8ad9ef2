# B250: A stopped former switch held up changes for 6 s

**Found** by the independent reviewer of the switch's fixes. A rotation rejected every capsule meanwhile.

**Cause.** With B53's fix a change waited for the end of a silent former switch's redirect. The current switch required
the new token at once, but clients get it only at the completion.

**Fix.** A former switch repeats forwards and relays only under a lease of 0.6 s, which its packet thread checks. The lease
counts from the seal, or from its own last request that the current switch granted together with the access. A change waits
for a confirmation or for that lease. The current switch keeps the old token until then.

**Test.** `test_stopped_former_switch_costs_a_rotation_no_capsule` failed without the fix. Also `RedirectTest`.

**Cost.** A change waits 0.7 s for a silent former switch, or up to 0.7 s after the start of a new epoch. An allocation with
endpoints exchanges 20 messages a second with each former switch for 6.4 s. A former switch that is cut off from the current
one relays nothing after 0.6 s, but still redirects and repeats stored replies under its old access. A move to a switch of
0.2.0 puts its source under no lease, and ends the renewals for earlier sources.
