# Logging write sets when nothing conflicts

## Problem

Every zone replayed every transaction, and in a zone of several nodes each writer also gathered the others' inputs and ran
the whole program. One copy cost 25 µs with one node a zone and 86 with six (`version-log.md`, `scale-out.md`). The target
was 25 in both.

## Design

The gateway has already executed the transaction. If nothing that it read has changed by its position, that is the
deterministic result, and the leader of the home's log can tell. A conflict aborts nothing: the log then holds the program.

| Question | Choice | Rejected |
|---|---|---|
| Where the write set comes from | The gateway runs the real replay, on the rows that its dry run observed. Result digests, the memo, budgets and failures then need no second implementation. It costs one more execution, against 18 saved | The dry run's buffer. It skips checks on purpose, such as "tuple already modified" |
| What a read reports | The owner's frontier, whether a write was pending, and the interval if only adds were. A record carries only the lowest frontier, which also covers two reads of one key that differ | A frontier for each read: more bytes for a window shorter by one batch at most |
| The leader's history | 8 MiB of cache-line sets of 7 marks. An evicted mark raises its set's floor, so forgetting only adds conflicts. Marks for partition values and relations cover ranges | Maps by generation, whose size follows the load |
| Comparing a frontier with a write | By batch number, through the recent seals | By time. A fetch can stop a frontier below a fragment of the old era, with a later time than the new era's first seals |
| A new leader's fragments | It resolves no read from below the highest fragment in its log, or from an earlier era | Decoding fragments on every follower |
| Slack | Bisection over powers of two with the add's own `decide`, for each direction. Fields that the add does not change have none | Deriving it in the planner: a second implementation of guards, checks and overflow |
| Installation | The ordinary path of a single-home record, without exchange or evaluation. Placeholders, pins, checkpoints and personal values need nothing new | A separate path |
| The superseded version | The write set says that it was absent, or carries it as a difference. The gateway reads blind-written index entries for that. Adds, scanned rows and rows at home are still loaded | Storage snapshots for old reads, which would change reads, pins and checkpoints |

The gateway answers when the log commits, before any owner has installed the rows. So a guessing read now waits for the session's token.

Repair, in which the leader executes a record again, was not built. The reference workload resolves 88 to 92%, and 6.6% is cross-border.

## Checking it

The simulation's oracle replays every resolved record, and must catch 13 planted defects. Forgetting an earlier leader's
fragments survived 24 seeds at first: a fragment is at most 80 ms ahead, and an election takes 300. The load now has
fragments up to 1.5 s ahead, with a read just below each. Test clusters and `domicile check` also replay each
resolved record at its gateway, unless the gateway stops first or cannot read the snapshot.

## Measurements

The 32-core machine was shared, with a load average of 90 to 190, and had to run low rates. The same path that costs 25 µs
when it is idle took 66 to 99. **Only the ratios mean anything.** "Off" is the same commit with no write set offered.

`scripts/profile-replay`, two regions, 10 s. Each figure is the mean of three zones, in µs for one copy, without compactions.
Half of the copies are of the zone's own home, and include submitting them.

| Layout | Variant | Runs | Of that, storage reads | Wide-area bytes | Resolved |
|---|---|---|---|---|---|
| 1 node, warm, 2,000 a second | Off | 69 | 8 | 295 | |
| | First version | 53 | 5 | 260 | 89% |
| 1 node, just restarted, 1,500 a second | Off | 91, 85, 96 | 21, 19, 20 | 297 | |
| | Without superseded rows | 80, 69, 69 | 16, 17, 15 | 262 | 88 to 92% |
| | All | 61, 64, 66 | 12, 12, 13 | 304 | 89 to 90% |
| 6 nodes, just restarted, 1,000 a second | Off, which completed only 760 to 840 | 236, 278, 250 | 11, 18, 17 | 349 | |
| | All | 177, 180, 182 | 12, 9, 11 | 319 | 83 to 85% |

Superseded rows cost the 40 bytes that write sets had saved, and gain only when rows are not cached. Four runs with 128 MiB
a node at 3,000 a second overloaded the machine (1,400 to 2,900 completed), and were discarded. Reading blind-written keys was not measured alone.

**The target is missed for six nodes, and not shown for one.** Applying the ratios to the idle figures gives 17 to 19 µs for one
node, and 50 to 60 for six. The roofline is 12 µs for installing, plus 7% of a replay. Of the 158 µs on the executors'
goroutines with six nodes, SQL of the unresolved sixth took 29, applying writes and finishing 22, receiving and decoding batches 28, and
ticks 20. Ticks and batches are a cost for each node and second, which a rate of 1,000 does not amortize. What would close the gap:
a higher rate, and one writer in each zone executing a cross-border transaction instead of all.

Other workloads, one run each, both variants at the same time:

| Workload | Resolved | Server µs, off and on | Wide-area bytes, off and on | Local p99 ms, off and on |
|---|---|---|---|---|
| Hot account | 90% | 1,260, 1,186 | 261, 160 | 37, 45 |
| Transfers, Zipf 0.99 over 5,000 wallets | 44% | 1,892, 1,943 | 270, 244 | 193, 193 |
| Order entry, one warehouse a region | 7% | 8,788, 8,921 | 925, 944 | 202, 212 |

### Bulk writes

50,000 rows in one region, both variants at the same time, in seconds. The load is 25 `COPY` statements.

| | Off, wall | On, wall | Off, CPU | On, CPU |
|---|---|---|---|---|
| Load, 1 node | 1.9, 1.4, 1.2 | 1.8, 1.4, 1.2 | 3.0, 2.2, 2.0 | 2.6, 2.0, 1.9 |
| Load, 3 nodes | 2.1, 1.8, 1.6 | 2.7, 2.1, 2.1 | 5.0, 4.2, 3.9 | 5.0, 3.9, 3.9 |
| `UPDATE`, 1 node | 0.8, 1.0, 0.8 | 0.5, 0.6, 0.6 | 1.9, 2.1, 1.4 | 0.8, 0.9, 0.8 |
| `UPDATE`, 3 nodes | 1.7, 1.5, 1.1 | 1.6, 1.3, 0.9 | 6.4, 4.9, 3.4 | 3.4, 2.7, 1.9 |

Loading on three nodes got slower, because the gateway must read the keys that it used to assume absent. Reading 2,048 instead
of 256 in one round trip gave 2.6, 2.2, 2.8, 1.8, 1.4, 1.5 against 3.2, 2.8, 2.7, 2.3, 1.9, 1.8. Before that change, `BenchmarkBulkWrite` took
1.8 to 2.1 and 2.3 to 2.5 for the load on one and three nodes, and 0.9 to 1.0 and 0.8 to 1.2 for the `UPDATE`.

A wrong guess: that the input exchange made the `UPDATE` slow on three nodes. It took 18 to 29 s with and without the resolver, until
the dry run stopped reading each scanned row a second time. With that second read, write sets also made it a fifth slower on one node.

### The leader

`BenchmarkSequenceRecord` covers admission, resolution, encoding and duplicate detection, but not Raft. 250,000 records a second allow 4 µs.
It first showed that the batch limit, which counted queue overhead and both forms of a record, capped a partition at 140,000.

| Change | CPU µs a record |
|---|---|
| None | 7.3, 6.5, 7.0 |
| Committed IDs as bitmaps | 5.6, 5.2, 5.6 |
| And overlapping the cache misses of a read set | 4.1, 4.4, 5.3 |

## One execution instead of two

The dry run's buffer was rejected above because the dry run skips checks. It now records the rows that its point reads returned, and its writes and results stand for the replay if those
equal the observed rows. The second execution remains after a bounded add, whose slack needs the program, a probe, a result digest, a row
that is modified twice, and an index entry without a row. Test clusters and the simulation still replay each resolved record.

Gateway CPU on 8 cores of a shared machine, with the same commit built without and with it, in turn:

| | Two executions | One |
|---|---|---|
| `UPDATE` of 50,000 rows, ms | 541, 453, 468 | 341, 403, 318 |
| `UPDATE` of one row, µs, whole node | 132, 133, 147 | 128, 152, 137 |
| Reference workload on loaded cores: share of the write path in the profile, % | 11.4, 12.4, 9.8 | 11.9, 12.3, 9.2 |

**The reference workload gains nothing measurable, so the budget of 80 µs is not shown.** I expected the second execution to be half of the path. It was 12%, because the first one takes the cache
misses and the reads. The rest is flat: the dry run 46% (reads 14), the rest of the speculation 13%, submitting 15%, the search for repeated personal values 4%, and the footprint 3%.
Allocation is 13% across those. A first attempt also no longer copies its accesses, which was not measured alone. What could close the gap is one reused set of buffers for each session.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Write sets

A gateway runs each transaction before it submits it, and also submits the rows that it wrote and what it read. The log's leader checks
whether anything has written those keys and ranges since. If the logs then hold the transaction's write set, every zone installs that without running SQL.
Otherwise every zone replays the program. A conflict aborts nothing.

| The record is | If | The log holds | The gateway answers |
|---|---|---|---|
| Resolved | It touches only the gateway's home, and no read is stale | The write set | Once the log commits |
| Repaired | Recent write sets have the newer row of each stale read. The leader runs the program again with those | The new write set and its results | Once the log commits, with those results |
| Validated | It is cross-border, and each of its homes finds no stale read at its position | The program. The batch whose seal passes the position adds a *verdict*, with that home's writes | After the commit rule |

Concurrent bounded adds to one row do not conflict while their sum cannot change a guard or a `CHECK`. Any write to a table conflicts with a
concurrent scan of several of its partition values. A leader takes a replayed or cross-border record to write all that it declares, with unknown rows.
It accepts no read from before its leadership or from an earlier era.

Repairs run on four workers, and go at the end of their batch. A batch waits at most 2 ms for them, and has at most 512. The leader validates each one again at its position.
It repairs no record that has scanned a range, has read over 4 KiB, takes over 2,048 steps, or has a stale row above 1 KiB.

A write set is logged only after a second replica has [confirmed](read-confirmation.md) the rows that it read. A cross-border transaction that scans several partition values of another home is replayed.

These are always replayed:

- Erasures, transactions that fail, and those that touch home `world`.
- Transactions that read or write more than about 16 MiB (32 KiB of keys and written rows if cross-border), or whose rows take more than 8 times their statements and keys.
- All transactions of a cluster with more than one log partition for each home.

`domicile bench` reports the share that is not replayed, as `resolved_share` in JSON. With `DOMICILE_VERIFY_WRITE_SETS=1`, a gateway also replays each of
those records at its position, and stops the node if the outcome differs. `domicile check` sets it.
