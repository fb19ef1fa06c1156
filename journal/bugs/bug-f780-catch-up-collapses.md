# F780: a region does not catch up after a cut, and stops serving its own home

- **Status:** [Fixed](../pending-bound.md). On 126 machines at 120,000 a second, the region was [current 60 s after](../peak-on-real-machines.md#which-rate-do-126-machines-hold-with-spread-gates) a cut of 60 s. Higher rates are untried.
- **Found by** a cut of 60 s on 126 machines at 120,000 transactions a second, on `11f8c68c`. With 48 machines at 40,000 a second, the region had caught up in 30 s.
- **Symptom:** `jp`, with five nodes a zone, was still 55 to 65 s behind a minute after the heal. From 25 s on, its local reads and writes took 8 to 10 s. Every invariant held.
  The cluster also fell to 127,000 a second when it was offered 200,000, with one node's log consumer fully busy.

## The search of the outbox

A writer asks all three replicas of a reader for inputs that are overdue, ten times a second. So the node that is furthest behind gets the most requests, for transactions that it has not reached.
Each request searched every chunk of the outbox whose positions enclosed it. While one home is current and the others are behind, that is all of them. The own home's batches wait in the same queue.

In the profile of the overloaded node this search took 28% of the log consumer. There is no profile of `jp`, so its part there is inferred.
The outbox now has one index. `BenchmarkFindMissingOutboxEntry`, with 200,000 entries, takes 0.17 µs instead of 48.

## The quarantine of the backlog

A cross-border transaction of the backlog counted as overdue once one of its homes had passed it, because the own home's log was current. So every 50 ms the node paused all homes, sorted the keys of
its whole window, and sent them to its zone. A transaction whose homes are all foreign and over 3 s behind is now overdue only by the slowest of those logs, plus that log's silence.

Three regions with two nodes a zone ran 1,500 transfers a second, 80% of them cross-border, with the six nodes of `jp` on one core and a cut of 40 s. The machine was overloaded by other work.

| During the catch-up of `jp` | Before | After |
|---|---|---|
| Quarantined transactions of a zone, in two runs each | 886 to 2,782 | 0 to 199, and 3,340 once while only `us` was current |
| Building and sending quarantines, share of the CPU time in 30 s, one run | 7.8% | 2.0% |
| All ticks | 14.3% | 7.7% |
| Time to catch up | 16 and 28 s | 28 and 29 s |

So the work is gone, but **these runs show no faster catch-up**. `TestQuarantineDoesNotGrowWithABacklogThatAdvances` counts the quarantine for two backlogs, and
`TestPeriodicWorkDoesNotGrowWithTheBacklog` the scans and requests.

## The collapse

With those two fixes, a cut of 30 s at the same rate still took `jp` down for good. The quarantine sustained itself and turned backpressure off: [the bound on pending work](../pending-bound.md) has the causes and the new rules.
`executor.TestQuarantineEndsWithItsRootAndTheBacklogStaysInTheLog` forces that order of events.
