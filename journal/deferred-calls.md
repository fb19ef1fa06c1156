# Idempotency keys and deferred calls as system rows

## Problem

Both features need state that is atomic with a client's transaction and survives every fault. Each
transaction is replayed 18 times, so those that use neither must not pay.

## Choice

Both are rows of system relations, written by internal calls in the transaction's own program. Ordering,
replication, checkpoints and snapshots need no new code, and other programs do not change.

**Keys.** The claim is the first call, so a duplicate fails with 23505 before it can fail on the effects of
its original. Its dry run stops there too, so the duplicate of a cross-border transaction is a local record
and is refused during a cut as well. Keys by day would allow deleting a range, but need three reads for each
claim and keep keys for up to 48 hours; an index by expiry doubles the writes. A slow sweep of each node's own
buckets costs only local reads. A global transaction has no footprint, so it sweeps eight neighbours itself.

**Queue keys** are the transaction's start time and a number from its seeded generator. A counter would be
a hot row, and every guess of it stale.

**Blocked calls.** With one queue, each pass during a cut would dry-run every blocked call again, or need
memory for each. A call therefore moves to a queue for the home that it awaits. All cross-border calls move,
not only blocked ones: otherwise calls that a cut catches in flight could fill the slots of local ones.
That costs one more local transaction for each call.

**Division of work.** Each bucket has a replica in each zone, and a hash picks one for each entry. Taking
over by an entry's age was rejected: after a heal the whole backlog is old, and three nodes would race
through it in step. A zone takes over a share only while its oldest entry does not change. That also covers
a node that is alive but makes no progress.

An attempt that is in doubt leaves its entry visible to guesses. A worker skips an entry with a pending
version, or each poll would add one more stuck transaction behind it.

## Measured

Two regions 200 ms apart, one node a zone, on a shared and noisy machine, one run: 40,000 cross-border calls
deferred in 40 transactions had all run after 35.8 s, with no duplicated attempt. That is about what 3 × 128
slots allow at that latency. The idle CPU of one of the region's nodes was 0.24 cores before, and 0.21 to
0.28 in the 30 s after, so polling over the deleted entries was not visible.

With the division of work removed, so that all zones race for every call, the test across a cut and kills
still passes. It fails if `dequeue_call` then also ignores a missing entry.

## Expensive calls

600 calls of 0.4 s each finished 8 in 100 s, with 2,764 retries. The 128 slots were sized for calls that wait
for another region. Calls that compute shared the processors until all of them timed out, and then started again.

| Option | Result |
|---|---|
| Fewer slots | Not built: cross-border throughput is slots divided by the round trip |
| One dry run at a time | Not built: a dry run also waits for rows and may call `pg_sleep` |
| Stop a dry run after 3 ms of computing, and repeat it in turn | No timeouts. But the waiting calls filled all slots, and a call that had to be retried twice took 109 s to fail |
| The same, with at most 32 waiters | Chosen. That test takes 46 s, of which 36 s are the three timeouts and their backoff |

The pause after a turn is a time and not the wait for the call's outcome, because a cut could hold that for 10 s.

With two regions on a shared machine, one run: 600 calls of 0.3 s completed 59 in 60 s, with no retry or
duplicate on the node that was sampled. `/readyz` still failed 41 of 156 probes. The likely cause is that each replay occupies
the executor for about the 300 ms that the probe allows.
