# B183: an etcd member did not join a running quorum

**Open.** The developer of the store's fixes saw it once, in about 270 rounds of random kills with one lost disk each.

Allocator 2 had lost its disk and allocator 3 had just been promoted. Allocators 3 and 1 were then killed and restarted,
about a second apart. Member 1 started first, with the newest log. The other two formed a quorum and served, but member 1
answered no client call for 40 s. The status was "the etcd member has not joined a quorum".

The cause is unknown, and etcd's log was not kept. Seven more runs with the same seed did not repeat it, so there is no
test. It is not known whether f9d3b18 has it. The supervisor never restarts a member in this state, which is the first
thing to try.
