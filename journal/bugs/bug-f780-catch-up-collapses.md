# F780: a region does not catch up after a cut, and stops serving its own home

- **Status:** Open. One cause is fixed, but the run has not been repeated.
- **Found by** a cut of 60 s on 126 machines at 120,000 transactions a second, on `11f8c68c`. With 48 machines at 40,000 a second, the region had caught up in 30 s.
- **Symptom:** `jp`, with five nodes a zone, was still 55 to 65 s behind a minute after the heal. From 25 s on, its local reads and writes took 8 to 10 s. Every invariant held.
  The cluster also fell to 127,000 a second when it was offered 200,000, with one node's log consumer fully busy.

## The fixed cause

A writer asks all three replicas of a reader for inputs that are overdue, ten times a second. So the node that is furthest behind gets the most requests, for transactions that it has not reached.
Each request searched every chunk of the outbox whose positions enclosed it. While one home is current and the others are behind, that is all of them. The own home's batches wait in the same queue.

In the profile of the overloaded node this search took 28% of the log consumer. There is no profile of `jp`, so its part there is inferred.
The outbox now has one index. `BenchmarkFindMissingOutboxEntry`, with 200,000 entries, takes 0.17 µs instead of 48.

## What remains

- Ticks took another 27% of that consumer: the request rounds, the quarantine and the outbox's sweep. Each is bounded by itself, but not their sum.
- By the code, a backlogged cross-border transaction counts as overdue once one of its homes has passed it, because the own home's log is current. Building its quarantine pauses all homes.
- The own home's batches have no precedence in the consumer's queue.
- An executor that is far behind has had a [larger window](../catch-up-pace.md#the-window-of-an-executor) since the run on 48 machines. By estimate that queues 17 ms of work, not seconds.

One machine did not reproduce it: 27 nodes at about 4,000 a second caught up with a cut of 25 s in 12 s.
