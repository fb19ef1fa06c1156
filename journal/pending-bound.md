# The roots of a quarantine, and the bound on pending work

## Problem

On 126 machines at 120,000 transactions a second, a cut of 30 s took one region down for good ([F780](bugs/bug-f780-catch-up-collapses.md)). One node had 1,150,000 pending transactions four minutes after the load.

Six cores reproduce it. `eu` and `us` have one node a zone, and `jp` has three, whose nine nodes share two cores. The load is 4,500 transfers a second between 1,000 wallets a region, 30% of them cross-border.
`jp` is cut for 80 s, and the load stops 25 s after the heal. Profiles and single patches showed four loops:

1. A node listed every transaction that a peer listed, and its waiters. The peer listed those back, so 107,008 transactions stayed "in doubt" with every log current.
2. A node counted its own pause of a log as that home's silence, which made more transactions overdue.
3. A listed transaction turned backpressure off for its whole home.
4. Pacing admitted 2 MiB more after each 250 ms without progress. With nothing listed, 73,278 transactions were pending.

## The quarantine

- **A root** is an undecided transaction for which the log of a missing home, plus that log's silence, has passed its position by the overdue age. Silence does not grow while the node has a batch of that log, or has paused it.
  For a transaction of the own home, the own log's time counts too unless the other home is delivering a backlog, so that own rows get 55P03 behind a slow mirror.
- **A derivation** names a transaction and its root. A node adopts a peer's only while some node has that root, and publishes none for a transaction that it has merely adopted.
  Either rule alone is too weak. Without the root's name, a finished root's entries end one hop in each round of 50 ms, and a hot row has thousands of hops. Without the second rule, two nodes sustain an entry as long as its root lasts, even if it no longer waits for it.
- **Segments.** A node's quarantine is a few immutable segments of decreasing size, and a message has only the new ones. With 6,101 blocked transactions on two nodes, an idle second sends under 1 kB instead of 488 kB.
  The derivation still walks the blocked transactions, but locks one home at a time instead of pausing all, and sorts and copies only new entries.
  Marks in the transactions would avoid the walk. They were not built, because each end of a root then needs a search for the other roots of its waiters.
- After a heal, the logs return one after the other. The first one's backlog would all become roots, so transactions of other regions that arrive then wait 3 s before they can.
- A node that takes another zone's inputs in place of a peer's also gets that replica's segments. Otherwise a transaction that waits for a root there would count toward the bound.

At cluster version 5 a message has no roots. A node then adopts a peer's list only while a home is silent or it has a root itself.

## The bound

The bound belongs to a home, and counts the transactions that no root blocks. It replaces the lead between homes, the lead over execution, the timeout and its growth, and both shares of memory.

It needs no message. The zone's lowest unblocked transaction lies at or below every transaction that pauses a home, so every node already has that home's records for it. Only a certificate can lie further on, and a home passes its bound for that.
Certificates are also read from the queued batches. A returning region is no witness of the views that it missed, so it needs them for every cross-border record, a round trip later in the log.

| Option | Why not |
|---|---|
| One bound for the node | The model deadlocks: the leading home fills it with transactions that need the other |
| A lead of 1 s over the lowest pending transaction | One slow transaction or one foreign backlog would stop the own home |
| One count for all ages | At 400,000 a second, up to 10,800 cross-border records await their decision in a healthy zone. A bound above that leaves a saturated node with as many late ones |
| **A small count of transactions older than 1 s, and a large one of all** | Chosen |

`models/backpressure` searches two nodes and two homes with a bound of one, and a third region that may never return. All 10,000 sequences of four transactions, with 92 million states, neither deadlock nor exceed the bound (`-transactions 4`).
The test searches sequences of three, which catch each of seven changed rules.
The model omits partitions, eras and restarts. A third of the simulation's seeds have a bound of 2 to 4, and every seed checks it in each tick. That found that records of an unknown era did not count.

## Measurements

| Build | Drained after the load | Peak pending | Peak in doubt | Local writes committed |
|---|---|---|---|---|
| `2bd654c9` | Not in 150 s, at 151 a second and node | 91,534 | 91,828 | 35% |
| Roots and the bound | 25 s | 4,301 | 1,482 | 100% |

Those are single runs. `633c036b` needs 5,000 transfers a second to nearly saturate `jp`. It ran five times with the cut and five without, while other work overloaded the machine:

| | Drained after the load | Peak pending | Local writes committed |
|---|---|---|---|
| With the cut | 25 to 50 s | 2,853 to 4,041 | 100% |
| Without | 5 to 10 s | 513, 1,266, 2,107, 5,753 and 5,785 | 89% once, otherwise 100% |

So two runs missed the aim of 5,000. In both, `jp` fell 10 s behind without a cut. That is within the bounds, which allow 12,288 late transactions in its three homes. A smaller bound for the own home would pause it behind fewer waiters of one long transaction.
At 6,000 a second, one run had 7,337, mostly younger than 1 s, and drained after 70 s. Another was already behind before it began.

`bench zone` with ten nodes on six shared cores shows no cost of the bound, but is too noisy to exclude a small one. In five runs each it caught up at 84,000 to 327,000 a second (median 239,000), and at 55,000 to 271,000 (median 187,000) with a bound 32 times as large.
That was not measured at 400,000 a second on an idle machine. The bound is a window, so a slow exchange of inputs limits a catch-up to 1,024 waiting transactions of a home for each round trip.

## On 126 machines

At 120,000 transactions a second, `75b8cf08` had `jp` cut off for 60 s. The invariants held, and `jp` served its own rows throughout: its local p99 was 120 to 430 ms before the cut, and 130 to 300 after the heal.
No node of it had over 10,000 pending transactions. The other regions' local p99 was 200 to 910 ms before the cut, and 220 to 580 during it. The run showed three faults:

- **One node stayed 46 s behind, at exactly the live rate.** Over 100,000 transactions behind its zone, a node drops their early inputs, and requested them only in the second round of 100 ms. So the bound became a window with a round trip of 200 ms.
  It now asks at the commit, if a replica has sent inputs that are 500 ms newer. On one machine, with a bound of 128, a node that had been down for 25 s replayed 15,000 transactions a second instead of 2,800, against 2,500 live.
- **Healthy regions quarantined each other** during the cut, up to 183 transactions in a zone, because any silent home shortened the overdue age of all transactions. Now it shortens only that of its own evidence.
- The replay stopped for seconds whenever the leader of all mirrors handed over, and otherwise ran at 2.2 times the live rate, near the floor of [its pace](own-home-first.md).

At 200,000 a second the cluster was overloaded, and about 65,000 reads of one region were parked. Each turn of a home examined all of its parked reads, which took 9% of the log consumer. Above 256, it now examines the older ones every 20 ms.

## What the other regions lose in a cut

An earlier run had raised their local p99 from 0.2 to 2.4 s, and the quarantine's waiters were the suspect. On one machine, with the same ten riders for each transaction a second, rows in doubt refused 0.04% of their local writes
at 1,200 a second in four regions, and 0.4% at 5,000 in three. That lasted until the fence closed, 2.8 s after the cut, and the replayed share did not rise. So waiters explain the slowest writes, but not a p99 that stayed high for 20 s.
The rise did not recur in the run above, and its cause is unknown.

## A move between paused nodes

The simulator found a deadlock with a bound of two. Two owners in a bucket move had restarted, and each awaited rows from the other. The waiting transactions filled the bound, so neither reached the end of its log, and a node that has not caught up served no moved rows.
After the switch, a node whose log the bound pauses now serves them. `models/backpressure` has no moves, so its proof that no pause is permanent had missed this.
