# U10: a former switch repeated replies to a revoked token

Found by reading [B250](B250-stopped-former-switch.md).

**Symptom.** A former switch that was cut off repeated its stored replies for 5 s, also after a rotation had revoked the token.

**Fix.** It repeats them only under the forwarding lease of 0.6 s, for which a change of the access already waits. Afterwards it only redirects.
Waiting 5 s for the end of the redirect instead was B250.

**Cost.** Allocations without endpoints now renew that lease too: by calculation about 8 messages a second for each former switch, for 6.4 s.

**Test.** The cases for an expired lease in `pipeline/at_most_once_test.cc` and `switch/move_test.cc`.
