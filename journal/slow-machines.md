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
