# Changing the nodes online

The virtual nodes are no longer fixed: see [the bucket map](bucket-map.md) and [growth](growth.md).

## Problem

Node IDs were positions in the cluster file, and every package read an immutable topology: the bucket of a row, the writers of a
transaction, the outbox's indexes, the slices of a batch and the voters of each log. Adding, replacing and removing nodes had to
work online, within the purge deadline, in a cut-off region, and at no cost to replay.

## Options

| Option | Why not |
|---|---|
| Move single buckets, with the placement chosen by a transaction's era | Inputs, outbox entries, notices and replicas are keyed by node, so two layouts would be live at once in the scheduler, for hours during a cut. The new owner needs a bucket's state at one position, from nodes that checkpoint independently. It also needs the global log |
| Build a second set of shards beside the first, then switch | Twice the disk and CPU, a consistent cut over all nodes, and a switch under open sessions |
| Split a node: clone it as a fourth replica, and let each drop half of the buckets at an era | Needs no transfer at the switch, and is the way to lift the limit below. It cannot remove a node, and it touches about twenty users of the topology. Not built |
| Raft configuration changes with learners | Keeps three copies throughout, but moves only logs. See log-rejoin.md |
| **Fixed virtual nodes, several to a process** | Chosen. A move is a lost disk, which the logs, snapshots and simulation already covered. Replay is unchanged, and unequal zones get replicas |

The price is that a zone cannot outgrow its virtual nodes, that unused ones cost CPU, and that a move runs on two copies. The CPU cost could not be
resolved on the loaded machine: one region at 1,000 transactions a second took 1,875 to 2,877 µs a transaction with one virtual node in each zone, 2,359 to
2,599 with two, and 2,096 to 3,364 with four.

## Who decides

The first plan was gossip alone: the highest incarnation wins. That is safe for one virtual node, and wrong for two. An isolated node could
claim every replica and wipe them at the heal, and two concurrent moves in different zones would empty a quorum. Leases from the other two
replicas still let a decision arrive late. So the placement is a row in the region's log. A change checks that the other replicas are complete
under version v, and swaps v for v+1. A later change then sees the new incarnation and waits for it. Every node reads the row each second, so a
change whose coordinator died takes effect while its check is still recent.

With fewer than five regions each has a voter of the cross-region logs in every zone, and keeps two. With more, a move needs a quorum of the other
voters, which three simultaneous changes could all observe. Suspending the old incarnation before the second check hid that, unless it restarted or was
unreachable only from its coordinator.

| Option | Why not |
|---|---|
| A lock row in the global log | A second row that must agree with the region's, and that only its holder's region can safely release |
| Leases granted by the voters | Lost at a restart, and a late compare-and-swap outlives one |
| **Announce the move in the region's own placement, then exchange placements with a quorum of voters** | Chosen. Two quorums intersect, so one region sees the other. The move must directly succeed the announcement, so any node of the region may withdraw it |

The price is that a region which dies between the two commits blocks the other regions' voter moves until it returns. The first version published a withdrawal
only with its next attempt, which defeated the random backoff: in one test run of eight, two regions collided for a minute. With the fix, 40 runs took at most 3.7 s.

The announcements were removed when [every zone got a voter](cross-region-voters.md).

## Fencing

A wiped replica is dead, and a moved one may only be cut off. Refusing an old incarnation's connections is enough for three voters, since the new one
waits for both peers. It is not for five: voter D, which has not heard of the move, could be elected by the old incarnation and by B, which has.

So a placement precedes every later message on each connection, and is synced before the next frame is delivered. No event of the old incarnation
then follows, causally, any event of the new one. Every execution therefore equals one in which the old incarnation stopped first and its messages were
delayed, which the rejoin already tolerates. The simulation agrees over 40 seeds. With the fencing removed it finds a stale read index in its first seed.
Its first scenario found that only in one seed of eight, because the old incarnation's companion was cut off from the start, so the new one could never vote.

The first version stored the placement as plain JSON. The fault `corrupt-file` would have made a node forget a move while its logs were intact, so
the file has a checksum, and such a node asks both other zones before it starts.

An empty or old disk breaks the causal argument, since the node forgets what it had heard. That left two holes:

- A wiped replica could count a reply of the old incarnation toward its fence, and learn of the move only with the second reply. It now queries again when it
  learns of a move. Treating an empty disk like a corrupt file was the first idea. But a first start looks the same, and a node that has no log replica
  would wait for a zone that it does not need.
- An old disk and the old incarnation are a quorum. A witness in another region knew better, but its connection was refused, because a region takes its placement only
  from its own nodes. So the refusal is now remembered, and a starting node waits until its own region has sent that placement. This costs each start one exchange with
  the nearest region, or 1 s during a cut.

## Latency

A stop already handed over the logs. The node's zone still waited for timeouts: 500 ms for reads, 200 ms for batches, and 100 to 200 ms for inputs.
A draining node now announces its departure, and lingers for two round trips. One run without the notice, and three with it, at 300 transactions a
second on a loaded machine, as the slowest operation in ms:

| Change | Local write, without | With | Local read, without | With |
|---|---|---|---|---|
| Add | 556 | 50, 51, 92 | 534 | 126, 166, 183 |
| Remove | 534 | 88, 52, 123 | 545 | 160, 163, 150 |
| Replace | 590 | 578, 638, 602 | 147 | 136, 166, 169 |

The p99 over 15 s hardly differed, because a stall of 0.5 s affected under 1% of the operations. Reads took up to about 160 ms without any change too.
The slowest writes of a replacement did not improve, and only that change moved a replica of eu's own log. Its rejoin re-elects the same leader, so a record that
was dropped meanwhile was sent again only after the submitter's 500 ms. The first batch of a leadership now has the flag `StartsTerm`, on which submitters resend.
In three later runs, at a load average of 40 to 50, the slowest local write of a replacement took 42, 46 and 163 ms. The old version was not run alternately with them.

## Latency during changes

`scripts/measure-membership bin/domicile` runs the reference workload at 300 transactions a second on eu and us, with two virtual nodes in each zone
and 60,000 riders. It prints eu's latency in the 15 s from the start of each change. These are three runs on a shared 32-core EPYC VM with a load
average of 60 to 140, as p99 in ms. No operation failed.

| Change | Took | Local writes | Local reads | Cross-border writes |
|---|---|---|---|---|
| None | | 29, 47, 42 | 14, 25, 22 | 272, 352, 295 |
| `add` | 3.3 to 5.2 s | 30, 36, 65 | 15, 19, 36 | 438, 346, 360 |
| `remove` | 3.1 to 4.8 s | 42, 38, 83 | 20, 20, 46 | 295, 289, 389 |
| `replace` | 4.4 to 4.9 s | 47, 38, 51 | 23, 19, 25 | 289, 295, 332 |

Other load on the machine causes much of that variation. Adding a node that took 2.1 million rows lasted 14 s there, without client load.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Erasure

Personal values move only within their region. A node deletes the files of a virtual node as soon as it learns of the move. Until it has reported
that, no erasure of the region gets its `purged_at`, and `pending_nodes` in `domicile.erasures` names the node. If it will never
return, destroy its disk and run `domicile member remove OLD --disk-destroyed`.

Erasures do not wait for a dead node whose keys were destroyed before the move, as they normally are before a rebuild. Its disk still has other
nodes' keys. So until it returns or is declared destroyed, no key that its region holds can be destroyed.

### How it works

A region's placement (`server/membership/placement.go`) lists its members, and the host and *incarnation* of each virtual node. It is one row
in the region's own log, changed by compare-and-swap. Rows, positions and results do not depend on it. Each node keeps the newest placement of every
region in the file `membership`, and asks the other zones if that is corrupt.

To the logs and shards a move is a lost disk. The one difference is that the old incarnation may still run.
Each connection carries the sender's placements (`net/transport/routes.go`) ahead of later messages, so a node that has heard anything of the
new incarnation, even indirectly, neither sends to the old one nor accepts its messages. A region accepts its own placement only from its own nodes.

A starting node first asks the other zones and another region for their placements, for at most 1 s. If only the other region knows of a move, the node logs a
warning, and opens no HTTP or SQL port until a node of its own region has sent it that placement.

### Limits

- Virtual nodes cannot be split or merged, and regions and zones cannot be added or removed.
- A move copies from another zone, not from the old node, and all virtual nodes of one change move at once. The copy has no rate limit.
  Latency during the copy of millions of rows has not been measured.
- A node divides `memory_mib` among its virtual nodes as each starts. After gaining one it can exceed the setting, and after losing one it uses less, until its restart.
- `/metrics` and `/healthz` describe a node's oldest virtual node, which runs its gateway. `/readyz`, `/digests` and the
  metrics of erasures, log replicas, retention and damaged data cover all. The console lists the
  others as `NODE/ID`, and omits spares.
- A node with an old disk may have forgotten a move. Its log replicas wait for a proof, and so form no quorum with
  the superseded incarnation.

### Tests

| Command | Covers |
|---|---|
| `go test ./internal/test/e2e -run 'AddingReplacing\|RebuildsADead'` | Changes under load; a rebuild in a cut-off region, with its purge |
| `go test ./internal/server/membership` | Simultaneous changes in five regions; a start with an old placement |
| `domicile check --faults add-node,replace-node --virtual-nodes-per-zone 2` | Every promise, with restarts during the changes |
| `go test ./internal/test/sim -run Move -move-seeds 40` | Moves while the old incarnation serves clients. The fencing is a model of the transport's |
| `scripts/measure-membership bin/domicile` | Latency during each change. [The journal](membership.md#latency-during-changes) has runs on an overloaded machine |
