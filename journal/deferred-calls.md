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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Idempotency keys

A client that loses its connection cannot know whether its last write committed. With a key it can
resend the write until it gets an answer:

```sql
SET domicile.idempotency_key = '0b7e6c1e-5f0a-4c55-9a53-3f1f0c6d2a11';
UPDATE riders SET balance = balance - 100 WHERE home = 'eu' AND id = 1;
```

If a transaction with that key has committed through any gateway of the same region in the last 24
hours, this one fails with 23505 and changes nothing. The error's constraint name is
`domicile.idempotency_key`, which distinguishes it from a violation of a table's unique index. The
results of the first transaction are not kept.

| Case | Behavior |
|---|---|
| Scope of `SET` | The next write transaction. The setting is empty once that has ended, whatever its outcome, so set it again before each resend. Reads leave it set. Reset a key that you do not use, since it also applies to a write that fails while the driver prepares it |
| An error before the write runs | Empties the setting too, unless the transaction is known to be a read. A block that is not `READ ONLY` counts as a write, and so does a text that does not parse, or that calls a routine and has not compiled |
| A driver's own resend after `cached plan must not change result type`, or 26000 for a statement that `DEALLOCATE` or `DISCARD ALL` removed | Gets 55000, since the error has ended the key. Set it again and resend. Outside a block, the next write counts as that resend if it has the same text, and the same arguments or other parameter types, unless the key is set or reset first |
| A transaction that fails or rolls back | Does not claim its key. Nor does one whose writes were all undone by `ROLLBACK TO` |
| `BEGIN` ... `COMMIT` | A duplicate fails at its first write, or at `COMMIT` if its original commits later. A second key in one transaction is refused with 25001 |
| 26000 for any other statement | The next write gets 55000, unless the key is set or reset first. The server cannot tell whether it is a resend |
| Another role | Gets 23505 on the constraint `domicile.key_owner` instead, and changes nothing. Resend with the same `current_user` at the first write |
| Rows of other homes | Supported. The claim is a row of the gateway's home, so the transaction needs that home too |
| `domicile.erase` | Supported at a gateway of the subject's home. Elsewhere a key is refused with 0A000, because an erasure may touch only one home. A resend gets 40003 instead of 23505 until every backup has recorded the erasure |
| DDL and `global` tables | Supported. The claim is a global row. Of a global and a homed transaction with one key, one may get 55P03 while the other can still commit. In a cut-off region that lasts until the heal |
| DDL that needs rows | The key covers the whole transaction, and is claimed only if it commits. A resend waits for the publication |

Every region stores the claims, as 128 bits of the SHA-256 hash of the region's name and the key. The
key itself reaches no log, file or link. A hash does not hide a key that can be guessed, such as a phone
number, so use random keys. One that repeats a personal value of its transaction gets 42501.

A claim expires after 24 hours and 1 minute; `idempotency_key_lifetime_s` in the cluster file
changes that in proportion. Each node sweeps its own buckets about four times in a lifetime, and counts
what it deletes in `domicile_expired_rows_total`. Expired global claims are deleted by later global claims.

### Deferred calls

A transaction that needs an unreachable home fails with 55R01. To commit the local part now and the rest
later, defer the rest:

```sql
BEGIN;
UPDATE riders SET balance = balance - 100 WHERE home = 'eu' AND id = 1;
CALL domicile.defer('credit_driver', 'br', 7, 100);   -- a procedure of yours
COMMIT;
```

The call is a row of the gateway's home, so it commits or rolls back with its transaction. It later runs
exactly once, as a transaction of its own, which also deletes that row. It runs at a gateway of the same
region, with the role and time zone of the deferring transaction, and with the routine's definition at
that later time. Calls have no order among themselves. Routines may defer calls too. The advisory locks of a call end with it. It has no session settings, so `set_config`, and `current_setting` of one, fail with 0A000.

| Argument | Rule |
|---|---|
| The name | A procedure or function of the catalog, else 42883. Results are discarded |
| The others | One for each input parameter. Each is converted through its text when it is deferred, so a wrong count or type fails at once. An untyped `$n` is `text`: write `$2::bigint` for a driver that needs the type |
| Personal values | An expression of a personal type is refused with 42501 at compile time, and a routine with a personal parameter when `defer` runs. A literal or untyped parameter is public here, as in a shared column. Store the value in a row and pass its key |

A routine that writes `global` tables, or erases a subject of another home, fails with 0A000 when it runs,
because it cannot share a transaction with the queue.

### The view `domicile.deferred_calls`

It lists the calls of the gateway's own region that have not succeeded. A read of it gets 55P03 while a
cut leaves the run of one of them in doubt. A call that erases stays in it while a
backup cannot be reached.

| Column | Meaning |
|---|---|
| `id` | Identifies the call |
| `routine`, `arguments` | The name, and the arguments as SQL literals |
| `state` | `pending` or `failed` |
| `awaited_home` | The home whose queue holds a pending call. A new call is in the region's own |
| `queued_at`, `failed_at` | Start times of the deferring transaction and of the failure's record |
| `error_code`, `error_message` | The SQLSTATE of a failure, and the first 1,024 bytes of its message |

An error that describes the cluster (55R01, 55P03, 53000, 40001, 40003, 57014, 57P01, 57P03, 72000) is
retried without limit, unless the routine raised it. A call that exceeds its 10 s by running, and not by waiting for others,
is retried after 2 s and 4 s, and then fails with 57014. One that lacks memory is retried, unless it needs over half of the sessions' budget.
Any other error is final at once. A failed call has changed
nothing and is listed for 30 days. To try it again, defer it again.

### Scheduling

| Subject | Behavior |
|---|---|
| Start | Nodes poll their own buckets every 200 ms, which sends and logs nothing. A cross-border call first moves to the queue of a home that it needs, which takes one local transaction and one more poll |
| Unreachable homes | Their queues are not read, so they delay no other call |
| Concurrency | At most 128 new calls for each node and queue |
| Blocked calls | Those that got 55P03 or 55R01, or are left over after 10 s, are retried in turn in 128 further slots, each at most once a second |
| Expensive calls | A node runs one call that computes for more than 3 ms at a time, and then pauses seven times as long as it computed. Cheaper calls overtake these |
| Loss of a node | The three zones divide each queue. If a share makes no progress for 2 s the next zone runs it, and the third after 4 s |
| Metric | `domicile_deferred_steps_total{outcome}`; `duplicated` counts records that lost a race and changed nothing, and `postponed` expensive calls that found 32 others waiting |
