# Bypassing a slow machine

## Problem

With one node of nine stopped for 80 ms of every 100, the clients of the other eight gateways waited for it. Reads went to a fixed
owner, executors followed a fixed replica, and replay awaited a fixed reader. Each failed over only after 100 to 500 ms of silence, which such a
node never shows. If it led the log, every gateway also refused work, because admission took the log's commit latency for its own lag.

The real runs below are `scripts/measure-slow-node` on 12 cores of a Xeon VM whose other 20 cores were overloaded. The peak there is about 7,500 transactions a second.
The healthy p99 varied by a factor of two between runs.

## The faults

| Fault | Choice | Rejected |
|---|---|---|
| Slow process | The link proxy's process sends SIGSTOP and SIGCONT under the directory's lock | A supervisor process, which `domicile dev` has avoided so far |
| Slow disk | The node delays its own syncs, by a file that it polls | cgroups need root. A seccomp listener would slow every sync, and fail them if it died |
| Lossy link | A lost write stalls its connection for 200 ms | Modelling fast retransmission. The simple model is harsher than real TCP |

## Finding the outlier

| Option | Why not |
|---|---|
| Rank replicas by the latency of real reads | A read also waits for pending rows, and the other zones get no reads to compare with |
| Ping all peers continuously | 20 ms pings in a zone of 55 nodes are 5,500 messages a second for each node, and miss an executor's lag |
| **A long wait starts one empty read on each of the three replicas** | Chosen. One verdict serves reads, read indexes, subscriptions and inputs |

Simulated p99 of reads / writes in ms, from `TestNoMachineSetsThePace`. It is 3 / 11 without a fault. Each column adds one change.

| Fault | Before | Probes and hedges | Tail handover | Commit by followers |
|---|---|---|---|---|
| Throttled node without a log | 63 / 67 | 3 / 12 | | |
| Throttled follower | 78 / 86 | 4 / 13 | | |
| Lossy follower | 349 / 487 | 4 / 12 | | |
| Lossy leader | 236 / 367 | 4 / 12 | | |
| Throttled leader | 79 / 89 | 79 / 90 | 4 / 11 | |
| Killed follower, first second | 509 / 545 | 18 / 13 | | |
| Killed leader, first second | 511 / 543 | 352 / 361 | 328 / 347 | 25 / 336 |

One slow disk cost nothing before either, since any two disks commit. Hedging was not measured apart from the probes.

## Leaders

The plan was a handover on the leader's commit latency. But a stopped leader appends nothing while it is stopped, so most of its own samples are fast. Its followers
measure it instead, each against the other. Their probes were aligned to multiples of 200 ms, and so met one phase of the stalls. They are now shifted in each round.
Shifting them only in a busy log failed: a throttled leader appends as rarely as an idle one.

After a leader's death, a read index of the two followers covers the last batch, whose commit nobody announces. An election within 40 ms would be unstable,
so the followers exchange their acknowledgements instead. Two details are needed for safety:

- A paused leader that resumes still answers read index requests with its old commit index. So a follower that has confirmed an entry reports it, also after a restart. Without that,
  `TestFreshReadsSeeWhatOnlyTheFollowersHaveCommitted` finds a stale read.
- A one-way notice could arrive after its sender had lost its disk and rejoined without the entry. So only the sender of a query commits. This case is reasoned, and has no test.

Real runs then still missed the target. A timeline in steps of 20 ms showed a second hump of read latency *after* the election, when 1,700 waiting writes committed at once.
A shorter timeout halves that burst. It applies only after a run of messages without gaps, which an overloaded machine rarely sends.

| Leader killed or paused at 5,000 a second | Worst second: read p99, ms | Write p99, ms |
|---|---|---|
| Timeout of 300 ms | 42, 75, 58, 59, 35 | 374 to 413 |
| 150 ms, always (one run) | 28 | 207 |
| 150 ms without gaps (chosen) | 53, 38, 289, 33, 35, 56 | 228 to 284 |

So writes gain, but the gain of reads is within the noise, and their target of 50 ms was met in only three runs of six. The run with 289 had a healthy p99 of 92.
Four further runs with 300 ms had 74 to 382 ms, but their healthy p99 was already 57 to 678.

## Admission

Lag is now measured against the newest read index, and not against the clock. With a throttled leader at 2,500 a second, the other gateways had refused 51,057 calls in 13 s, and now refuse none.

This has a cost. When all processes are short of CPU, each hop can stay below the 50 ms that count as congestion, and only the old signal added them up.
At 14,000 offered with 6,000 connections, it refused 23,000 to 31,000 calls and the new one none, so the excess waits in the clients' pools.
Goodput was 63, 79 and 51 thousand operations a second with the old signal and no probes, and 74, 80 and 67 now. Three nodes on three cores still refuse.
Adding the event loop's queue delay to the signal changed nothing in one run, and was dropped.

## Cost in a healthy cluster

| Five alternating pairs, the first at 3,500 a second and the rest at 5,000 | Server µs for a transaction |
|---|---|
| Without probes and hedges | 1,583; 1,319; 1,256; 1,191; 1,235 |
| With them | 1,574; 1,294; 1,276; 1,189; 1,207 |

Between 0.5 and 1.5% of the messages were hedged.

## Wrong guesses

- Comparing with the second highest of a replica's last eight probes. With exponential latencies of 30 ms on all three, one was an outlier 93% of the time. The highest gives 9%.
- Asking all three zones for the read index while any replica is avoided. Two followers then often answer first, and their bound waits for the next commit.
- That probes or hedges doubled the healthy read p99, as four of those five pairs suggested. One run that switched both on and off every 2 s had a median p99 of 13 ms
  in each state, over 28 seconds each.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Finding the slow node

A long wait does not show that a node is slow, because a read may wait for a pending row, or all machines may be busy. So a wait only
starts a round of *probes*: one empty read for the awaited node, and one for each of its two replicas. A node answers once it has executed its
home's log to within 20 ms of the newest read index. A probe therefore measures the process, its links and its executor's lag.

| Step | Rule |
|---|---|
| Suspicion | A read or a read index takes 10 ms, a busy log is silent for 30 ms, or the inputs of a replayed transaction are overdue |
| Verdict | A node is late if its probe takes more than twice as long as the last eight of its replicas, plus 10 ms. A load that slows all three makes none late |
| Avoidance | Each late probe adds 100 to 500 ms for which the node is avoided, up to 10 s. It is probed every 30 ms meanwhile. Only the slowest of three replicas is avoided |
| Failure | A node that leaves a read unanswered for 500 ms is avoided until it answers a probe, whatever its replicas do |

Each node decides for itself, and reports its count as `domicile_avoided_peers`.

| Work | While a node is avoided |
|---|---|
| Forwarded statements, row fetches and reconnaissance | They go to the replica with the lower recent latency. Unanswered requests are resent there |
| Read indexes | A round asks the leader and the other follower, and bypasses a slow delegate. It asks all three zones while one has been silent for 10 ms |
| Log subscriptions | The executor follows another zone's replica |
| Replay inputs | Both replicas send them, and the first to arrive is used |

### Hedged reads

A message of reads that is unanswered after 1.5 times the recent p95, and at least 3 ms, is sent again to a replica in another zone. The first answer wins.
The bytes are the same and stay in the region, so the snapshot, the erasure barrier and residency are unchanged.
At most one message in 32 is hedged. A node hedges nothing while its own scheduling delay exceeds 3 ms, its median message takes over 10 ms, or it is congested.

### Slow and dead leaders

Each follower of a regional log or mirror compares the tail of its round trips to the leader with that to the other follower. The tail is the third
highest of 16 samples, which are 200 ms apart. If both followers find the leader's more than twice as long plus 10 ms, it hands over.
A replica that has handed over does not take over in this way for 20 s, so leadership does not cycle if leading is what makes a node slow.
Logs has the other reasons for a handover.

When a leader dies, writes wait about 180 ms for an election. That is 330 ms if its last 100 messages had a gap of 40 ms, as on an idle or overloaded machine. Reads usually do not wait: after 10 ms of silence, the two followers commit the batches that both have synced.

### Limits

- If the leader dies after only one follower has got its last batch, `fresh` reads wait for the election too.
- The writes that waited for an election commit in one burst. At two thirds of the peak, that second's read p99 was 33 to 56 ms in five runs of six, on 12 shared cores.
- The clients of the slow node itself are slow or refused. Their load balancer has to move them.
- A node whose disk reads are slow passes its probes, so only hedging helps the reads that miss its cache.
- A leader that is far shorter of CPU time than its followers hands over too. Its successor replays the first transactions instead of logging their write sets.

### Measuring

`scripts/measure-slow-node` loads one region of nine nodes, and injects each fault into the log's leader, a follower and a node without a log. It prints
the p99 and the errors of the other eight gateways. `go test ./internal/test/sim -run SetsThePace -v` does the same in simulated time.

```sh
scripts/measure-slow-node ./domicile --rate 15000 --healthy-seconds 4 --fault-seconds 9 --faults slow kill --roles leader
```

These are three alternating runs of that command on a 32-core EPYC VM. A slow node is stopped for 80 ms of every 100.

| The leader is | Figure | `74db538` | `d461fa0` |
|---|---|---|---|
| Healthy | Read p99, ms | 43; 15; 94 | 12; 15; 13 |
| | Write p99, ms | 83; 35; 131 | 24; 30; 26 |
| Slow, from 5 s on | Read p99, ms | 5,313; 4,812; 5,751 | 13; 14; 20 |
| | Write p99, ms | 2,179; 2,095; 2,313 | 27; 29; 37 |
| Slow | Refused calls | 357,000; 330,000; 387,000 | None |
| Killed, in the worst second | Read p99, ms | 421; 339; 367 | 24; 72; 27 |
| | Write p99, ms | 705; 733; 748 | 211; 224; 211 |

The host withheld over 50 CPU seconds in the first and third runs of `74db538`, and in the second of `d461fa0`.
