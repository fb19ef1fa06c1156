# One event loop for clients and peers

This continues [event-loop.md](event-loop.md) and [log-wakeups.md](log-wakeups.md).

## Problem

The poller started a worker for each batch of requests. Each peer had a reader goroutine, which made a second system call to learn that nothing was left, and woke the executor or a writer.
A kernel profile of nine nodes at 6,000 transactions a second, on 12 cores of a busy Xeon VM, had these parts among 1,224 µs:

| Part | µs |
|---|---|
| Writing to clients | 100 |
| Go's scheduler | 73 |
| The protocol, around the gateway's calls | 59 |
| Writing to peers; reading from them | about 60; 45 |
| The event loop; the poller | 36; 34 |

## Design

- **The worker that polls runs the tasks.** Polling is a role that any worker takes when no task is ready, or after 100 µs. Peers' readers are urgent tasks, so TLS needed no second path.
- **The watchdog has its own thread.** A goroutine that Go's poller has woken leaves no thread in that poller, and raw system calls leave the runtime's monitor asleep. So a runtime timer would not
  fire while that goroutine computes. Setting and stopping a timerfd in each pass takes 0.7% of the CPU time.
- **Staged reads are steps of the connection's task.** They need no lock against its coroutine, and the gateway wakes them as before. They consume input only once the read is served, so any other
  case replays the same bytes through the general code. A seeded test compares both, with random declines and splits.
- **The executor's short turns** run in the pass that received their message.

The cost is that a task which blocks now also delays peers' messages, by at most 2 ms.

## Gain

The parent of `743ad6c5` and `1aaafa89` ran side by side four times, as nine nodes at 1,800 a second on six cores each, which they swapped. The invariants held. The parts were not measured apart.

| Build | Server µs for a transaction |
|---|---|
| Before | 2,008, 1,910, 1,895, 1,862 |
| After | 1,769, 1,799, 1,730, 1,760 |

That is 5 to 12%. **The targets of 570 µs on nine nodes and 1,650 µs on 36 are missed.** With the other changes of that time, an idle 32-core machine needed 808 to 829 µs and 2,974 to 2,999 µs.
On 36 nodes, system calls are 33% of the profile, the scheduler 10%, the executor 18% and the log's passes 13%. Such a node has two or three requests in a batch, so each pays for much of a read index round.

### Latency

A median read takes 6 ms on nine nodes. By the stages' metrics and the intervals, about 0.6 ms of that is the generator, 1 ms the wait for the batch, 2.2 ms the read index (of which the link has 1 ms) and 1.5 ms the owner.
The first version sent a read index request only at the end of its pass. It now goes first, the loop polls every 100 µs instead of 200, and it adds a worker from a backlog of 250 µs instead of 500.

That costs 2 to 3% of the CPU time, in four runs side by side. **Its gain is not established.** Those runs show none. On the idle machine its one run without stolen CPU time had a p50 and p99 of 5.0 and 10.1 ms, against 6.1 and 11.5 before.

## Variants that were not kept

Commit `16c257ef` has their switches. Each ran three times on an idle 32-core machine. Cells give server µs for a transaction, and the median run's read p50 and p99 in ms.

| Variant | 9 nodes, 15,000 a second | 36 nodes, 5,000 a second |
|---|---|---|
| None | 951, 897, 820; 6.3, 12.5 | 3,221, 3,111, 2,959; 5.5, 23 |
| One flush a pass, polls every 1 ms, and a second worker from a backlog of 1 ms | 828, 844, 786; 7.9, 15.5 | 3,102, 3,095, 2,964; 6.5, 24 |
| All nodes read their clients at the same instants | 869, 928, 885; 6.2, 12.4 | 3,157, 3,155, 2,979; 6.1, 24 |
| Requests gather for 3 ms | 802, 898, 844; 6.9, 13.1 | 3,102, 3,052, 2,958; 6.4, 19 |
| A blocking `epoll_wait` outside Go's poller, at most every 0.5 ms | 885, 916, 813; 7.1, 13.0 | 3,212, 3,180, 3,156; 8.2, 27 |

None gains more CPU time than the noise, and most add latency. Two clusters side by side, at 1,800 a second on six cores each, also differed by at most 3% with `GOMAXPROCS=2`, with `GOGC=800`, and
without the executor's short turns. Those are single runs, as are these of `3e1406fc`: a timer slack of 0.1 ms, no `SCHED_BATCH`, a yield after the urgent tasks, all executor turns on the loop, and
parked statements on the loop. Each cost 2 to 4%, and that machine was too busy to compare their latencies.

## Wrong guesses

- **One write a pass would merge many messages.** A write has 1.25 messages on nine nodes, and 1.4 on 18. Most messages answer or follow the one before, and go to different peers.
- **Without hand-offs, the scheduler would vanish from the profile.** It stayed at 6% on nine nodes, and went from 12 to 11% on 18. Half of it is the kernel's `epoll_wait`, which each sleep still needs.
- **Longer batches would save what they are longer by.** See the table. A busy node already batches by itself.
