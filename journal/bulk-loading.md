# Bulk loading

## Problem

With write sets, one client's `COPY` was 10 to 25% slower than on `e670546`. The session's goroutine was busy for 65% of the elapsed time. Of its 2.6 s, the dry run took 0.8, the
replay for the write set 0.45, the reads that prove each key absent 0.4, decoding 0.25 and the footprint 0.2.

In `domicile bench --phases load`, the engine spent 14% of all CPU time spinning for the latch, and the search for repeated personal values took 9%.

## Changes

- **The latch no longer goes to parked readers** (`bd90481`). A `sync.RWMutex` grants them the lock before they run, so I infer that each following write spun for its whole limit and parked.
- **One scan proves a range of new keys absent** (`8b86b27`). If it finds a row or a pending write, the keys are read one by one.
- **Accesses are a list** (`63e2ab3`), with a hash table only if it is long and unsorted.
- **Fields of `COPY` share allocations** (`90f9c43`).
- **Hash tables of personal values are presized, and ASCII text skips the Unicode tables** (`f9785cf`).

Rejected on paper: one `INSERT` for many rows of a `COPY`. An error must name its row, and the test for coincidences counts pairs within a statement.

## Measurements

The machine was shared, with a load average of 70 to 150 on 32 cores. `COPY` had 8 of them to itself. Each figure is the ms for 50,000 rows in 25 parts, with the builds in turn.

| Build | First series | Second series |
|---|---|---|
| `e670546` | 814, 953, 896, 1,123, 718, 806 | 709, 667, 655, 639 |
| Before, `e8ffb94` | 1,084, 894, 848, 836, 883, 901 | |
| These changes and the [radix sort](installation-cost.md) | 792, 691, 657, 647, 707, 713 | |
| And the write set built from the dry run (`76000a1`), among other commits | | 575, 481, 507, 515 |

An earlier series started a new cluster for each build, and had only the first four changes. It showed no difference: 712 to 1,190 for `e670546`, 793 to 1,237 before and 668 to 1,040 after.
The changes were not timed one by one.

Loading 50,000 riders into two regions, with two clusters at the same time:

| Build | Server CPU, s | Elapsed, s |
|---|---|---|
| `e8ffb94` | 79; 82, 67, 71 | 22.9; 22.1, 16.3, 17.5 |
| `f9785cf`, beside the first run | 66 | 21.7 |
| `2e4250b`, beside the other three | 69, 50, 52 | 18.9, 14.0, 14.5 |

## What remains

The gateway takes 41% of a load, installing 18% and checkpoints 11%. About a quarter of all samples lie on the first write to new memory, while the heap grows to its share.
The search for repeated values is still 8%, so its fast path gained little.

## Profiles of the other bulk paths

`scripts/measure-bulk --rows 300000 --rate 1000` ran once on `4cd5c8e7`, with three nodes on 12 cores of a shared machine. The profiles are from similar runs on shared cores.

| Work | Rows a second | Where the time goes |
|---|---|---|
| `COPY` of trips in 12 sessions | 209,000 | Of one node: the dry run 30%, the search for repeated values 14%, and decoding each row twice 10%. The home's engine takes 21%, or 4 µs a row on one goroutine, since a record above 16 KiB gets placeholders |
| `domicile import` | 61,000 | The client parses the file twice on one goroutine. The servers are idle during the first pass |
| Restore | 102,000 | Its records are replayed, so a follower spends 44% of its time on reading absent keys from storage. Only four batches are in flight |
| `CREATE INDEX` | 38,000 | Steps of 500 rows run one at a time, and scan their rows twice. I infer that any concurrent write to the table makes a step replayed, since it reads a range |

These designs follow from the profiles. None is built or measured.

| Path | Design |
|---|---|
| `CREATE INDEX` | List the table's keys on a snapshot in the stage's era, and complete them in concurrent steps that read by key and share no progress row. Writers index the later rows, so no step needs a range, and most would be resolved. Fills and personal indexes stay sequential |
| Restore | Offer write sets, whose empty-range probe spares each zone its storage reads. `hasCopiedReference` must then accept the restored values. Convert segments in parallel, with one secret for each personal index |
| `domicile import` | Split the file at chunk boundaries by quote parity, parse the parts in parallel, and visit them in order |
| `COPY` | Let the install queue take records of a few thousand keys, and look up their personal values in order instead of hashing them. This holds the latch longer, so it needs a measurement of reads |

## Many loaders

On 126 machines, 126 drivers loaded 22,000 riders a second. One region of six nodes showed why, with 600 sessions that each inserted five riders at a time, 160,000 in all:

| Build | Resolved, of 33,483 commits | Replayed | Stale guesses | Server CPU, s |
|---|---|---|---|---|
| Before | 6,518 | 26,965 | 4,459 | 85 |
| Void records alone | 6,377 | 27,106 | 4,599 | 80 |
| No counters in personal indexes alone | 32,680 | 803 | 4,260 | 79 |
| Both | 33,406 | 77 | 4,306 | 67 |

These are single runs on a busy machine, and the last two also have the earlier preview and other commits. A replay costs more with each region, and this cluster had one.

- **No counters in personal indexes.** The first inserts race to create the index's secret, so their retries have other buckets. In a nearly empty index that passed for a counter, and the gateways declared a tail over the whole index from then on.
  One replayed insert then made every concurrent scan of a bucket see a pending write. My first guess was the placeholders of true conflicts, and the second row shows that it was wrong.
- **Void records.** If a repair meets a personal computation on other inputs, the replay must end as a stale guess. The leader logs the record with a footprint of one read, so one node of each zone finds that, and no row becomes pending or unknown.
  Any footprint is a valid guess, so this needed no new format.
- **The leader's marks grow.** By calculation, 8 MiB of marks make three in four records of 600 rows replayed once 150,000 rows are in flight. The table now doubles, up to 64 MiB, when a large read set meets a dropped mark. Only a test has shown this.
- **A write with personal values previews at its second remote read,** since the first is the secret. That was not timed by itself.
- **The loader** puts the riders of one bucket in one `COPY` at their owner, so a record reaches one node of each zone and its reads are local. It loads each rider's first trip, then each second one, and so on.
  That makes each trip cost a read of its rider and of its absent key: with one driver and 100,000 riders, in groups of about 70, the servers took 275 s of CPU time instead of 210.

With all of these the 126 machines loaded 2,400,000 riders in 60 s, or 40,000 a second. The aim of 200,000 was missed, and that run has no profile.
Afterwards the loader got a queue of single transactions and more sessions, which has not run at that size.

I infer that the personal unique index is the limit. Two inserts conflict if they share one of 65,536 buckets, so with a conflict in a fifth of the attempts and three rows in each, a home has 8,000 rows in flight. At 150 ms that is 43,000 riders a second in India,
which has 30% of them, before any trip. A leader that compared the hashes of recent inserts could commit both, but the bucket's version would then have to commute. A server that divided a large record among the
owners of its keys would spare other clients the grouping by bucket. Neither is built.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### COPY

`COPY FROM STDIN` and `COPY TO STDOUT` are each one transaction, and exempt from `statement_timeout`. The DETAIL of an
error in a value or a constraint names the row. The `COMMIT` of a block has its timeout plus ten times the time that
its `COPY` took to run. A transaction with a `COPY` that is sent whole commits without a timeout. If it has other queries and no DDL, it gets 40003 once a cut has hidden its outcome for `statement_timeout`. A `COPY FROM` that is the first query of its transaction may take any time to arrive.

If DDL changes the columns of a `COPY FROM` while its rows arrive, an interactive transaction gets 40001. Any other uses the new names and types, and gets 22P04 if a field would reach another column.
That one gets 42501 if a personal field would go to a shared column, and 22P04 if a binary field changes its type.

| Supported | Refused with 0A000 |
|---|---|
| `FORMAT` `text`, `csv` and `binary`; `DELIMITER`, `NULL`, `QUOTE`, `ESCAPE`, `HEADER [MATCH]`, `FORCE_QUOTE`, `FORCE_NOT_NULL`, `FORCE_NULL`; `ENCODING` `UTF8`, and for input `LATIN1` and `WIN1250` to `WIN1252`; `FREEZE`, which has no effect | A file or program on the server, `WHERE`, other encodings |
