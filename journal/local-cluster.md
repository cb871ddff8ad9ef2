# Running a fleet on one machine, with real faults

## Problem

Tests, `capsule bench` and `capsule up` all need many node processes on one machine, often several
clusters at once. The faults must be real, with no hook in the nodes, and nothing may outlive the
launcher.

## Addresses

Asking the kernel for free ports and writing them to a fleet file is a race: another process can take a
port before the node binds it, and again each time a killed node restarts. Linux treats all of
`127.0.0.0/8` as local, so a cluster takes a random /20 and every node uses the default ports, which are
below the ephemeral range. An abstract Unix socket named after the subnet is the reservation. The kernel
releases it when the launcher dies.

## Partitions

A partitioned allocator must lose its etcd peers too, while clients still reach it. These options were
compared by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| A drop list in the message bus | A test hook in production code, and etcd would not obey it |
| A proxy in front of each node | Changes latency and TCP behavior, and etcd's peer URLs are shared by all members, so a proxy cannot tell who dials |
| nftables on loopback addresses | Works for the bus, which binds its source address. etcd cannot, so all of its connections come from 127.0.0.1 |
| nftables by owner or cgroup | An unprivileged user namespace maps one uid and one gid, and cannot create cgroups |
| A namespace for every node | 1,000 veth pairs, and capsules would take a different path than in other runs |
| **A namespace for each allocator; switches stay on loopback** | Chosen |

Node addresses move to `10.0.0.0/8` in this mode, because `127.0.0.0/8` is not routed over veth. Data
addresses stay on loopback, so capsules need no exception in the filter. Packets are dropped at
prerouting: a drop at the output hook returns `EPERM` to the sender, which no real partition does.
While there is no partition there is no table, so the filter costs nothing.

## Orphans

`PR_SET_PDEATHSIG` fires when the *thread* that created the child ends. A fault injector that restarts a
node from a short-lived thread would kill it again by returning. One permanent thread therefore creates
every child. It uses `clone(CLONE_VM | CLONE_VFORK)`, because `fork` would write-protect the load
generator's memory in the middle of a latency measurement.

An allocator's etcd member is a grandchild. The launcher is a subreaper and waits for the whole process
group, so a restart never finds the old member still holding its port and its directory.

## Readiness

"Every cell has a leader and every switch is up" is true too early in two cases. A leader reports a
killed and restarted switch as up until it notices, so the launcher remembers the incarnations that it
killed. And an allocator with a wiped disk answers calls long before its etcd member votes, so a test
that killed a second allocator then would lose the quorum. The launcher therefore also makes a
linearizable read at each member.

## Start time

`capsule up` on a shared 32-vCPU machine: 1.0, 1.8 and 2.7 s for 48 switches in three runs, and 11.4 s
for 1,000 switches at a load average of 38. `capsule down` took 0.08 s for 4 switches and 0.7 s for
1,000. The steps of one second passed inside etcd's bootstrap, not in the launcher.
