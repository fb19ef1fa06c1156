# Evidence for `domicile.transaction_status`

## Problem

A client that got 40003 must later learn the outcome, after any restart, and never a wrong one. Logs
are truncated within seconds, and a logged record may still have failed, so the log is no evidence.
When the gateway gives up, the home may have no quorum, so nothing can be logged at that moment.

## Options

Only the last was built. The sizes of the others are arithmetic, not measurements.

| Option | Why not |
|---|---|
| A row for each transaction | 18 more row writes for every transaction, and as many deletions |
| A row for each session, overwritten with its last serial | Still a write and often one more shard in every transaction |
| A bitmap of serials for each origin | One bit a transaction, but every node needs the whole bitmap of its region: 30 MB an hour at 67,000 transactions a second, in every checkpoint |
| A journal that the origin trims with messages | Replay after a restart adds entries again that the lost messages had removed |
| **A journal that later records trim** | Chosen |

Each record carries the newest run of its origin's serials whose outcomes are all known
(`txn.Record.Reported`, two varints). A node of the origin's region records each record that it executes
and deletes the run. A serial that ended with 40003 is never inside a run, so its entry stays. The journal
is a function of the logs and is part of the checkpoint, so restarts need nothing more.

Absence means `aborted` only once a seal proves that the record cannot arrive, it is not pending, and its
expiry lies above everything that the journal has dropped. No clock is involved.

## Cost

`BenchmarkRecord` (16 origins, 64 records in flight each): 710 to 807 ns a record, on a shared and noisy
machine. Only the 3 copies in the origin's region pay that; the other 15 pay one comparison. Sorted slices
for each origin would be faster, but a boot whose random serials sort before retained entries would
move those on every record.

Entries next to an unknown one can stay too, if no record that names their run reaches the node. They
expire with the rest.

## Wrong guesses

- The home's frontier looked like the proof of absence. It is a minimum by era first, so its time can lie
  above that of a partition in a later era. The proof uses the seal of the record's own partition.
- The timeout looked like the gateway's own business. But an outcome that arrives just after it would count
  as reported and be deleted, so the executor decides between the two (`AbandonSubmission`).
- A step of an index build returned its own 40003, whose status could be `committed` although the index
  was then dropped. It is now 55R01.
- An idle global log never proves that a record is absent. The status call sequences an empty global
  transaction once that would settle it.

The simulation compares every answer with serial execution. It caught each of three planted bugs: a run
that includes unknown serials, ignoring pending records, and a restore that drops the entries.

## Records that do not name their origin's region

`domicile check --seed 202 --partitions 2` got 55000 in 5 of 13 runs. us returned from a cut past retention and sent a record to br, whose log
it still followed. A copy then replaced br's rows in us, so no node of us executed the record. The manual listed this as a limit.

Refusing such records while a copy is due would only narrow the window. A region never copies its own home, so the regions that the record names now keep its
outcome too, and the gateway asks them when the origin's region has none. A flag in the ID says so: for an ID of an earlier release, a missing entry there would read as `aborted`.
A record that names only `world` has no such region, and can still get 55000.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Transaction status

Error 40003 means that the gateway stopped waiting for a transaction that it had already submitted,
because of a timeout, a cancel or a shutdown. Its DETAIL is an ID:

```sql
SELECT domicile.transaction_status('0101...');   -- the DETAIL
```

| Result | Meaning |
|---|---|
| `committed` | The transaction took effect. The session's later reads include it, and so do the region's `fresh` reads. A `BEGIN` block that has already read a row on an older snapshot gets 40001 at its next read |
| `pending` | It may still commit, this region cannot read it yet, its `setval` is not in the global log, or a backup has not recorded its erasure. Ask again later |
| 55R01 | No node that keeps the outcome answered. Or the transaction may have erased, a backup exists, and a home that has not confirmed the erasure to this gateway is unreachable |
| 22023 | The argument is not such an ID. IDs have a checksum |
| 0A000 | The call is in a transaction that writes |

Any gateway can answer while it reaches one zone of the region that submitted the transaction. The
submitting node is not needed, and outcomes survive the restart of every node.

| A transaction that | Is `pending` until |
|---|---|
| Reached all its logs | It executes or a fence aborts it. In a cut-off region that is after the heal |
| Never reached its one home's log | That log has passed its expiry, 3 s after it was sent |
| Never reached one of several homes | That home's log has passed its position |
| Is global and never reached the global log | About 70 s after it was sent |

An outcome is kept for 24 hours. A node that holds 500,000 outcomes drops the older half sooner, which
gives 55000 and never a wrong answer. `domicile_kept_outcomes` gives a node's count.
An aborted write to `world` alone can also get 55000 if every region has copied that home in place of records from within 10 s of it.
Outcomes that a gateway has reported to its client are not kept.

A schema change is `pending` until it is published. One that makes a shared column or parameter personal
is also `pending` until no region uses the old definition.

A lost connection gives no ID. Use an idempotency key for that case.
