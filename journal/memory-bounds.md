# Large inputs and memory bounds

## Problem

On `e670546`:

- 150 MB of inputs made one message, which the transport dropped and the reader rebuilt at every request. The transaction never
  finished in any region, and each reader reached 3.1 to 3.5 GiB within a minute.
- A range in a footprint was held whole, so one UPDATE over 2.4 GB killed every node, and again at each restart.
- An idle snapshot kept 60 s of versions, and each statement could hold 512 MiB, whatever `memory_mib` said.

## Inputs

| Option | Result |
|---|---|
| One byte limit for all records | It would abort version 1 records that have committed, and refuse scans that work on one node a zone |
| Stream remote ranges too, with the evaluator as a coroutine | Not built. A reader would have to pin the versions of the range until every writer of every zone has checkpointed, and a join would pay a round trip for each lookup |
| Larger messages only | Three replicas would each repeat the whole payload every 100 ms |
| Stream local ranges, pull remote inputs in chunks, and put a limit in the record | Chosen |

The gateway chooses the limit from the topology, but the record carries it, so the outcome is a function of the log. Each
reader stops one row past the limit and sends an empty payload, and the writers add up the rest. Rows of bounded adds are not counted,
because replicas hold different intervals for them. A version 1 record has no limit.

A limit for each transaction is not enough, since a batch may hold fifty of them. So large inputs wait while those of *lower*
positions exceed the outbox. Counting all positions could deadlock two nodes that each hold the memory for the other's transaction.

A cluster that `e670546` had wedged with 150 MB committed the record after the upgrade. One that was killed while it
gathered 2.4 GB replayed it in 360 to 419 MiB a node. A version 1 record with gigabytes on *other* nodes of the zone still needs that memory once.

Other messages that grow with data are a read reply or a snapshot chunk with one huge row, an outcome and a quarantine. The transport now
splits any message into frames, so none is dropped for its size. A record above the logs' 72 MiB was dropped and resubmitted too; it now gets 54000.

## Memory

The highest resident size under the generator of heavy statements, with `memory_mib` 1,024 and a table of 1 GiB. Each figure is one run on a loaded machine.

| State | Nodes in a zone | MiB |
|---|---|---|
| Limits on history, unsaved writes, inputs and sessions | 1 | 1,714; 1,829 |
| The row cache yields to sessions; a checkpoint pins only its own segments; `malloc_trim` | 3 | 1,706 |
| The checkpoint's state is stored in parts; Go's limit at 90% | 3 | 1,406 |
| The same | 1 | 1,347 |
| Sessions get 50%; seeds 1 and 2 | 1 | 1,390; 1,563 |
| Above its limit the heap grows by 10%, not 25%; seeds 1 and 2 | 1 | 1,337; 1,324 |
| The same, seed 1 | 3 | 1,277 |

Wrong guesses:

- That the Go heap was the problem. Up to 800 MiB were outside it, with a block cache of 205 MiB. The worst nodes were those with large
  outboxes: the state was one Pebble value, and a compaction holds one block of every input table.
- That a snapshot costs the versions that it keeps from being dropped. An inserted row supersedes only an absence, but cannot be evicted
  before it. A load of inserts kept 770 MiB in a cache of 410 MiB, so the bound now counts the newest version too.
- That 40% is enough for sessions. A COPY of 500,000 rows of 100 bytes, within the 64 MiB that a transaction may write, got 53200.

## Prepared statements, deferred calls and backfills

A connection could hold 16,384 statements of 8 MiB. The heap of one, in bytes, measured over 20 statements of each shape:

| Statement | Tokens | Tree | Plan |
|---|---|---|---|
| A point read | 10 | 2,312 | 2,937 |
| `IN` with 2,001 literals | 4,012 | 497,777 | 98,322 |
| 1,000 columns `a+a` | 4,006 | 1,093,688 | 412,719 |
| `VALUES` with 1,001 rows | 8,015 | 874,354 | 825,460 |
| A call of 50 updates | 660 | 1,500 | 171,046 |

A tree takes 38 to 272 bytes for each byte of text, so the estimate counts tokens: 192 bytes each for the tree, and again for the plan.
Charging each connection in full would refuse a large pool that prepares the same statements, although they share one plan. So
a node counts the holders of each tree and plan.

A deferred call or a backfill step that is refused cannot tell how much more it would have asked for. Retrying without limit would repeat one that
never fits, and failing would lose a call to another session's cursors. It fails if its refused total was over half of the budget.

A backfill step ended after 500 or 4,096 rows of any width, and every replica held them. The gateway now also ends it at 8 MiB.

## Transactions that wait

A home's frontier passes a transaction once its placeholders are installed, and only the records above the frontier paused a log. So the writers of a hot row
behind a job accumulated without bound, as did those that waited for a slow node's inputs. No gateway slows down for another region's replica.
Above the frontier, decoded and large records were bounded only by a count of 200,000. These were found by reading the code.

| Pause the home's log when its unfinished transactions exceed a limit, and | Assessment |
|---|---|
| Nothing else | Deadlocks: the decision of a cross-border transaction needs a later batch of the same log |
| The zone has no quarantine | A paused node's own undecided transactions become overdue, which would end the pause of the nodes that wait for it |
| **One of them has a slot or waits for one** | Chosen. A job needs no batch |
| **Or the lowest distributed one is committed, not quarantined, and below every undecided one** | Chosen. The zone's lowest unfinished transaction then needs no paused batch |

One transaction counts for at most an eighth of the limit, or a single bulk write would stop its home.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Memory

| Use | Bound | At the bound |
|---|---|---|
| Sorts, hash tables, results, cursors, arguments and uncommitted writes of all sessions | 50%, at least 512 MiB. The last sixteenth is only for small statements | The statement that asks for more gets 53200. One that holds less than 64 KiB never does |
| Prepared statements | The same budget, by an estimate. A plan that connections share counts once | `Parse` gets 53200, except for a connection's first 64 KiB of statements |
| Parsing a long query string, and the statements above 4 KiB of an open block | The same budget. Parsing takes 400 bytes for each token, so 512 MiB suffice for about 1,200,000 | 53200 |
| Compiling the logged statements that need over 8 MiB | 128 MiB outside `memory_mib`, or one larger statement | Their replay waits |
| Deferred calls, and the steps of a backfill | The same budget | The work waits for memory. If it needs over half of the budget by itself, it fails with 53200 |
| Row cache | 40%, less what sessions and large inputs hold, down to 10%. The homes divide it by their recent insertions | Rows are evicted |
| Superseded rows of `global` tables and the catalog, plus 4 KiB for each global write, and up to 2.5 KiB for each of its rows and index entries that is not adjacent to the previous one | A quarter of the row cache, at least 64 MiB | From half of it, snapshots of earlier eras may get 72000. While a region is cut off none can be dropped, so at the bound DDL and global writes get 53200 |
| Writes since the last checkpoint | A third of the row cache, at least 32 MiB | A checkpoint starts at three quarters. At the bound the node executes nothing until it has started |
| Inputs above 1 MiB that are exchanged in a zone | 64 MiB, plus one transaction. Those that only one lagging replica needs count apart, up to 256 MiB | Later transactions with such inputs wait, as do the readers of their writes |
| Unfinished transactions of a home whose batches are 250 ms ahead of a backlog that they need, or 1 s ahead of their execution | An eighth of the next bound, or 1/128 of it if the batches are over 500 ms old | Further batches wait in memory, and beyond 2 MiB on disk. If nothing finishes for 250 ms, the bound rises by 2 MiB |
| Sequenced transactions of one home that wait for a long one, or for another node | A sixteenth of the row cache, at least 64 MiB or eight transactions. As much again for those above the home's frontier | The node pauses that home's log, and the backlog waits on disk. Waits for another region pause nothing: the quarantine bounds those |

### What a write may read

Every zone replays a write, so the rows in its footprint are limited. A row that is scanned and also written counts twice.

| Transaction | Rows in scanned ranges | Data | Of that, read or written by key |
|---|---|---|---|
| Within one partition, or in a cluster with one virtual node in every zone | 1,000,000 | 1 GiB | 256 MiB |
| Any other | 1,000,000 | 128 MiB | 128 MiB |
| An erasure, apart from swept rows | 1,000,000 | No limit | No limit |

The rows that an erasure rewrites do not count toward the 64 MiB that a transaction may write. They may take a third of the sessions' memory (53200).
Above either limit, the erasure commits without rewriting them, and each node then *sweeps* its rows in the background. Reads and writes of those rows wait for the sweep, as does `purged_at`.

These rows are not swept. If they exceed a limit, first set the personal columns of some of them to NULL:

- those of an erasure in an `EXCEPTION` block, or after a savepoint, even a released one

An interactive transaction also needs the memory for one copy of all rows before its `COMMIT`, so send a large erasure as a transaction of its own.

The gateway returns 54000 before it sequences a transaction above a limit. If the rows grow past it afterwards, every replica
aborts the transaction, and the client gets the same error. A node streams the ranges that it stores, and pulls those of other nodes in chunks of 1 MiB.

### Personal values of a write

A home stores a personal value once for each row that holds it, and again with each version of the row. So the rows that a transaction writes may
hold 64 MiB of personal values in each home (54000), whether or not it changes them. Branches that a cross-border transaction or a retry does not take count too.
Stored values are not counted if only one written row has any. Among up to four such rows, neither are those of the only one in another home.

Only the home knows the sizes, so it measures a record from abroad before its log gets it. Such a record may write 200,000 personal values (54000).

### Limits

- Personal values do not count toward what a write may read, since other regions do not know their sizes.
- A long global transaction, or a record of about a million keys, can delay all homes on a node by a second or more.
- A node with less memory than the gateway of a transaction must still replay it.

### Measurements

`go test ./internal/test/e2e -run TestHeavyStatements -v -heavy-mib 1024 -heavy-count 15 -heavy-seed N` runs four sessions of wide rows, long ranges, loops and costly
functions on two regions with `memory_mib` 1,024. On a shared 32-core machine, of 60 transactions:

| Nodes in a zone | Seed | Committed | 54000 | 53200 | 55R01 | Highest resident size of a node |
|---|---|---|---|---|---|---|
| 1 | 1 | 51 | 5 | 3 | 1 | 1,337 MiB |
| 1 | 2 | 45 | 8 | 5 | 2 | 1,324 MiB |
| 3 | 1 | 47 | 10 | 3 | 0 | 1,277 MiB |
