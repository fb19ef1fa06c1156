# Driving etcd Raft deterministically

## Problem

A simulation must replay from its seed, but etcd Raft draws its election jitter from a global source.
Syncs must not block the event loop. Eighteen to 36 nodes share one machine in development, so idle
CPU and false elections both matter.

## Decisions

**Only leaders call `RawNode.Tick`.** A leader's tick sends heartbeats and checks the quorum, and uses
no randomness. Followers run a seeded timer: `ForgetLeader` at the minimum timeout ends the lease that
makes them ignore votes, and `Campaign` at the drawn timeout starts a pre-vote. Without `ForgetLeader`
a follower that never ticks would ignore vote requests forever.

**A stall of the process counts as at most two heartbeat intervals of silence.** After a stall of the
whole machine every follower would otherwise time out at once.

**Raft learns at once that entries are in storage; only acknowledgements wait for the sync.** The
documented use of `AsyncStorageWrites` delays `MsgStorageAppendResp` too, and then a replica cannot
apply a committed entry until its own disk has it. Here the log serves unsynced entries from memory,
so one slow disk delays nothing.

**`MsgVote` waits for the sync as well.** Raft sends it immediately. Two other votes can then elect a
node whose new term is not durable, and after a crash it could lead that term again.

**Repeated acknowledgements are dropped** until the next heartbeat. Raft answers every announcement of
a commit index, which is two of the eight messages of an append among three replicas.

**An idle mirror appends every 40 ms instead of every 5 ms.** Idle means no record for 2 s; the first
record ends it. Eighteen idle runners in one process, with real files and no network, measured
alternately on a shared 32-core VM under heavy load from other work:

| Idle append interval | Cores, three runs | Jobs a second on one node |
|---|---|---|
| 40 ms | 1.00, 0.74, 0.89 | 137, 143, 151 |
| 5 ms | 1.28, 1.40, 1.78 | 313, 361, 386 |

No group changed its leader in those runs. The price is that an idle home's seals reach other regions
up to 40 ms later. `BenchmarkCommit` on the same layout takes 2.0 to 2.1 ms from submission to delivery.

**Each replica truncates on its own.** A batch is dropped only when no mirror or duplicate check needs
it from any replica, and executors no longer depend on it (`log-retention.md`). So a Raft snapshot is just the
last dropped batch's header and hash.

## Review against etcd Raft v3.7.0

| Contract | Finding |
|---|---|
| Responses of `MsgStorageAppend` follow the sync | Votes and acknowledgements do, the leader's own included. `MsgStorageAppendResp` is early on purpose (above): it only moves entries from Raft's memory to ours |
| Local messages are handled in order, and never dropped | They run inside `processReady`. The bound on held messages exempts the replica's own |
| `MustSync` | Term, vote and entries request a job. A commit index is written with or after its entries |
| `Storage.Entries` | Returns a new slice, and at least one entry. `raftLog.slice` accepts fewer than the size limit allows |
| `ErrProposalDropped` | Cannot occur: a writer appends only right after a `Tick` that found it leading, and no transfer is ever started |
| `ReadIndex` | Not used. Our read index asks two replicas, and needs no lease |
| `handleAppendEntries` trusts everything below the commit index | Wrong after an undetected old disk. `checkCommittedEntries` now compares |

## Wrong guess

A feed source counted as healthy while it knew a leader. A replica whose outgoing messages are lost
keeps hearing its leader and stops advancing, and its subscribers would have stayed with it. They now
leave a source that sends no new batch for a second, except in the global log, which may be idle.

## Large records

The leader copies a record seven times on its event loop, once more for each subscriber, and sends no
heartbeat meanwhile. Fewer copies would shorten the stall but not bound it, and heartbeats sent from
another goroutine would wait behind the record on the same connection. So a leader announces the stall
before it starts, and followers exempt that time. One 64 MiB record, six runners in one process,
alternately on a shared 32-core VM with a load average of about 70:

| | Elections, six runs | Seconds until delivery |
|---|---|---|
| Without the announcement | 4, 0, 0, 2, 0, 0 | 7.1, 1.8, 1.4, 4.0, 2.1, 1.7 |
| With it | 0, 0, 0, 0, 0, 0 | 1.4, 1.8, 1.8, 1.2, 1.4, 2.3 |

The copies remain, and the node's other commits wait for them.

## Checks

Thirteen planted bugs each failed a test, among them acknowledging before the sync, skipping the
directory sync, sealing before applying an entry of the leader's own term, and truncating without the
executors' or the mirrors' reports. `go test ./internal/log/logserver -run Agree -seeds 120` runs more seeds.
