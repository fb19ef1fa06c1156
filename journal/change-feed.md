# The change log and replication slots

## Problem

A change feed and a continuous backup need every committed write of a home in position order, without a gap after the loss of a zone. The logs hold programs and aborted records, so only the shards know the rows.

## Decisions

The options were compared by reasoning. Only the chosen ones were built, except where a row says otherwise.

| Question | Chosen | Rejected |
|---|---|---|
| Where changes are stored | Local files on all three replicas, synced before each checkpoint and truncated to it at a restart. Determinism makes them equal | A Raft group would replicate what each zone already computes. The version log keeps only 60 s |
| Personal values | Only in memory, for two minutes | Files would need encryption and a purge |
| Order | Blocks in execution order, sorted by the reader | Sorting first holds everything above a transaction in doubt in memory |
| Merged bounded adds | Each pending add is logged, and its row is computed backwards from the last | Logging merged versions differs between replicas. Not merging is unbounded |
| When nodes record | By era, from a global row | Nodes that poll a homed row start at different positions |
| LSNs | A counter from the slot's restart point that skips ahead to each transaction's time | Times alone repeat within a batch, and can decrease between eras |
| What LSNs count | The changes of all tables | The first build counted only published ones. An `ALTER PUBLICATION` between two connections could then renumber what a client had |
| LSNs of an idle slot | A *step* that is stored before it is applied | A keepalive with the frontier's time is unsafe, since the next era's times can be lower. Without any advance, `--endpos` and a wait for `pg_current_wal_lsn()` never end |
| The initial copy | Steps that each send a range of keys as of a current position. The changes of later keys are omitted | A longer snapshot holds versions in memory, dies with its gateway, and shows personal values and other homes. Copying with upserts fails for a table without a key |
| A step whose rows a client has lost | The current rows, with the later changes undone from the log | Reading the range again at a later position leaves a deleted row with a client that had applied the first version |
| Truncation of a divided home | Every slice sends it, and waits until the others have confirmed theirs | Sending it from one slice races with the others' insertions, and misses consumers with a table for each slice. Deletions would need the dropped rows |
| `domicile recover` | A slot stores its region's generation | Comparing positions would keep some slots, but the slot's own row may be among the lost commits |

## Cost

All runs used 12 reserved cores of a machine whose other 20 had a load average of 50 to 150, so runs of one setting differ by up to 35%.

**With a feed.** One region of three nodes, where every node records every write. In six regions a node records a sixth of what it applies. `domicile bench --rate 10000 --riders 200000 --duration 10s`, with
`pg_recvlogical` on all tables, alternating in one cluster. The figures are server µs for a transaction with its reads.

| Setting | Without | With | Mean |
|---|---|---|---|
| One feed | 516, 557, 513, 517, 489, 505 | 566, 582, 536, 521, 528, 507 | +4.6% |
| One feed and a continuous backup | 515, 584, 581, 629, 562, 696 | 503, 521, 608, 627, 608, 627 | -2%, so the noise exceeds the cost |

In the profiles of the second setting, the feed takes 0.5 to 0.8% of the three nodes' CPU for encoding and 0.3% for reading, the recording 0.7%, and the archive 1.4%.
Encoding takes 3 to 4 µs a transaction, 40% of it for references, so one slot should follow about 200,000 transactions a second. That limit was not measured. The stream has 440 bytes a transaction.

**The initial copy** of that cluster's 2,584,606 rows took 8.4, 6.4 and 6.5 s, from the start of `pg_recvlogical` until `copy_pending` was false.

**Without a feed.** `domicile bench zone --rate 100000 --riders 200000 --nodes-per-zone 2 --duration 4s`, before and after the commit that added the hooks, in µs for one copy. The hooks are nil checks, and nothing new escapes to the heap.

| Phase | Before | After |
|---|---|---|
| Paced | 13.8, 11.9, 12.1, 12.5, 12.7, 12.3 | 11.6, 10.7, 12.6, 12.7, 12.2, 12.9 |
| Catching up | 8.2, 7.2, 8.4, 7.7, 8.0, 7.8 | 8.7, 7.4, 8.9, 7.2, 8.2, 8.3 |

The means differ by -3% and +3%, which is below the spread of either build.

## Tests

The simulation compares every range that a node's log claims with serial execution. That found [F740](bugs/bug-f740-write-before-the-first-turn-is-not-recorded.md) in 1 of 120 seeds. After the fix, seeds 16 to 125 pass.
`domicile check` kept the promise `change-feed` through a schedule of 150 s, and one of 120 s with two nodes a zone. The end-to-end tests fail if the wait at a truncation, the undoing of changes, or the comparison of generations is removed.

Debezium was not run, because no Maven repository was available. The statements of its PostgreSQL connector's validation and start were read from its source, and run with `psql`.

## Wrong guesses

Replication commands first reached the SQL parser. The staged read path was blamed. The cause was that `normalizeBool` returns "off" with its error, so `replication=database` counted as false.

The copy first ended when a step had read the last table. A table that was created between the planning of that step and its position was then neither copied nor streamed. The end is now decided when the step is applied.

An idle slot first stored only one unconfirmed step, so the LSN stopped for a client that confirms rarely. A step now replaces the previous one if no transaction lies between them.

Every new slot held its snapshot for 60 s, which kept versions in memory and would delay a bucket move. Only a command that exports the snapshot does so now.

Numbering unpublished changes would have kept the restart point behind a client that confirms only the commits that it has seen. So a restart point needs only the last published commit to be confirmed.
