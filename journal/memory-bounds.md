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
