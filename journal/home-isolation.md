# Keeping one home's heavy transaction from stalling the others

**Problem.** One goroutine and one lock served all homes, reads, submissions and health checks of a node. While eu updated 500,000 rows,
an unrelated commit in us took 4.5 to 6 s.

## Options

| Option | Result |
|---|---|
| An engine and a goroutine for each home | Built later: see `home-engines.md`. It leaves eu's own commits behind the heavy transaction, so jobs and slices are needed anyway, and with them it adds no isolation. It wakes up to seven goroutines where one runs now, divides the row cache, and changes the outbox and checkpoint formats. It is the only option that lets small transactions use several cores |
| Evaluating small transactions on workers | Not built. With write sets in the log, evaluation is 9% of the engine's goroutine |
| Checkpoints that hold slice progress | Not built. A checkpoint that waits for the installations in progress, and holds back new ones, keeps the format |
| **One scheduler without long steps** | Below |

## Design

- **Reads** take a latch that execution holds for one write. They load their stored rows first, without it, and start again if a checkpoint has
  become durable meanwhile. The latch is one for the node, because the version log is.
- **The gateway** reads an immutable copy of the logs' state. The submitter has its own mutex and runs on the session's goroutine.
- **Jobs** take range reads past 512 keys (all of them while storage is slow), programs whose reconnaissance took 2,048 steps, the encoding of large
  inputs, and the decoding of single-home records above 256 KiB. Slots of three classes bound them.
- **Slices** of 1,024 take long key lists and write sets, each after a parallel fetch of its rows. Above 4,096 keys, one span writer for each relation
  searches the footprint, in place of a placeholder for each key.
- Slices do not count toward the unsaved bytes at which small transactions wait for a checkpoint. Otherwise the stall would only have moved there.

Three in five nodes of the simulation have limits of 1 to 4 keys, and must agree with the others.

## Measurements

`go test ./internal/test/e2e -run '^$' -bench HomeIsolation -benchtime 1x` gives the longest unrelated commit on any node, in ms, as eu / us. The
32-core machine was shared. The first two rows ran alternately, and the others later.

| Build | Load average | Idle | Update of 500,000 rows | The same, of an indexed column | Compute for 3 to 10 s |
|---|---|---|---|---|---|
| Before `7b38fb0` | 137 to 152 | 44/101, 52/135, 166/258 | 7995/5912, 5799/5511, 4971/4515 | 15252/13927, 11493/7601, 9719/7252 | 9840/9738, 4834/4997, 3318/4700 |
| Latch, submitter, jobs and slices | 103 to 208 | 52/138, 108/97, 201/178 | 165/222, 520/354, 2109/377 | 1436/1546, 1241/970, 1367/2010 | 66/85, 47/50, 59/56 |
| Decoding in a job (`c05bd09`) | 24 to 45 | 39/42, 23/22, 54/42 | 420/267, 371/216, 382/92 | 480/455, 453/502, 1765/1805 | 27/23, 29/29, 22/21 |
| No long copies | 35 | | 202/236, 352/95, 77/77 | | |

The target is 250/100. Computing meets it, and the update met it in one of the last three runs. The parts of the second row were not timed alone.

Timers around the engine's steps showed what remains. Most of it is fresh memory, at about 5 ms a MiB on this machine.

| Step | Thread CPU, ms | State |
|---|---|---|
| Decoding and planning the indexed update's record | 100 to 430 | In a job. Its own home's frontier still waits. Cross-border records are still decoded inline |
| Growing the list of written keys | 60 to 130 | In chunks |
| Taking a checkpoint with that record pending | 55 to 80 | Its bytes are copied later. Its keys are still visited |
| Finding its covering spans | 37 to 90 | Remains |

The 1.8 and 2.1 s outliers were not traced. The cause behind three of the rows is a record that lists every key. A footprint of ranges would remove them, and
the record's passage through the logs too. Global transactions, version 1 programs on few rows, and the first sort of a relation's written keys
(under the latch) can also still hold up a node.

## With an engine for each home

The engines did not meet the target by themselves. Execution traces of all nodes showed that the stalls were no longer in the scheduler:

| Stall | ms | Change |
|---|---|---|
| A slice of 500,000 elements grew. That copy cannot be preempted, so a collection that began meanwhile could not finish, and every goroutine that allocated waited for it | 320 to 420 | Row buffers and lists of accesses grow in chunks. Span writes are counted first |
| A batch larger than the log's cache was evicted by its own sync, and read back several times on the goroutine of all logs | 270 to 370 | It stays until it is applied |
| The covering spans were found in the home's turn | 60 | In the decoding job |
| The record listed every key. Each log copied it several times, and its home's frontier waited for its decoding | 160 to 280 | A write of every row of a scan of 131,072 rows or more declares their range |

The plain update, on 8 cores of the shared machine. The first four rows ran alternately.

| Build | Longest commit, ms, eu / us | The `UPDATE`, s |
|---|---|---|
| `dbd89b5` | 560/352, 410/358, 393/589 | 6.3, 7.0, 6.9 |
| Home engines, `0f96d6c` | 111/179, 458/604, 504/243 | 3.9, 6.6, 6.2 |
| Row buffers, log cache and covering spans, which were not timed alone, `eeb2ee6` | 112/111, 129/74, 103/155 | 3.5, 3.4, 3.7 |
| Ranges, span writes and lists of accesses, `09eaf3e` | 75/60, 60/62, 71/84, 90/73 | 5.0, 3.9, 4.0, 4.8 |
| Reading ahead in streamed spans, `1dee7b8` | 102/103, 67/44, 50/47 | 3.8, 3.6, 4.0 |

Six of the last seven runs meet 250/100, and one misses by 3 ms. Computing for 3 s, on the busy cores of the machine, gave 138/123, 42/90 and 45/49.

Ranges have two costs. An insert between the rows now waits for the update, although one before the first or after the last row does not. Such an insert already
invalidated the update's reconnaissance. And replay looked up each row in storage again, until it read ahead.

## The update of an indexed column

The changes above left it at 1260/846, from 1405/1343 (one run each). Traces of all six nodes showed these causes:

| Stall | ms | Change |
|---|---|---|
| The record listed a million index keys. One goroutine serves all logs of a node, so the log of us waited while the mirror's leader copied that batch six times, and each follower up to five. In eu the frontier also waited for its decoding | 60 to 80 a copy | After a range has replaced a table's keys, the gateway scans the range of the written keys in each other relation. It declares that range up to the first row that the transaction does not write |
| `slices.Concat` on the footprint, and `slices.Grow` on a checkpoint's batch, could not be preempted. A collection waited for them, and every allocating goroutine for the collection | 320 to 340 | Deletion in place, and `make` |
| The background scan of deleted entries merged the index's written keys under the home's latch | 100 to 340 in eu | A run of 131,072 keys is not merged again. A scan searches one more run for each |
| A transaction of only spans did not count as large, so the log consumer took its home's turns, and waited for that latch with all other homes | 50 to 110 in us | A home stays on its own goroutine for 1 s after a slice |

Backpressure on unsaved rows did not show in the traces. The builds ran alternately, on 8 cores of a shared machine, with `-bench HomeIsolation/indexed`:

| Build | Longest commit, ms, eu / us | The `UPDATE`, s |
|---|---|---|
| `479e085` | 259/232, 726/788, 1271/401, 998/600, 914/833 | 12.2, 16.9, 18.4, 16.0, 15.6 |
| Index ranges and deletion in place | 248/299, 253/260, 179/238 | 15.4, 14.0, 14.1 |
| And the other three changes, which were not timed alone | 190/60, 114/146, 164/128, 86/106, 121/72, 83/80 | 16.4, 16.6, 16.3, 16.5, 13.5, 15.2 |

**eu meets 250 in all six runs, and us meets 100 in three.** The 146 came 52 ms after the start, long before the record was submitted. One run of the plain update gave 28/30.
The roofline is the idle cluster's 20 to 50 ms. The last trace, taken before the limit on merges, showed two more stalls in us:

- The log's `fdatasync` takes 45 to 95 ms on all nodes at once, while they write their checkpoints of 1.5 million rows to the one disk that they share. A disk for each node, or pacing a checkpoint's writes, should remove that.
- The end of a collection's mark phase takes 50 to 80 ms, while six nodes install the same writes on 8 cores.

Index ranges were first rejected, because they block the other writers of the index and read all of it. But a range without a foreign entry holds only entries that the update reads anyway.
The cost that remains is that a new row whose entry falls inside the range waits for the update.

**The record still lists the keys, and other regions still stall,** from the first entry that the update does not write, if the range has a pending write, if the update skips rows of its scan, and beyond the million rows that a record's spans may hold.
500,000 rows with one changed index reach that limit exactly, so a second changed index is listed. What would close that gap: deriving a row's index keys at replay, or passing a large batch through the logs in chunks.

## Throughput

The engine goroutine's CPU for each transaction of the reference mix, on a node that was paused for 15 s at 1,500 a second and then caught up:
34, 21 and 20 µs at `e670546`, and 16, 25 and 28 µs at `c05bd09`. So no gain in replay is shown, and a node is still bounded by one core, at a
computed 36,000 to 60,000 a second. What changed is that reads no longer take a third of that time. At 700 a second, half of the goroutine is releasing and
installing records, and a third is receiving batches. Homes in parallel need a version log for each, and the largest home's 30% bounds the gain at 3.3 times.

## Wrong guesses

- Replacing every placeholder of a long key list by a span writer broke restores. A checkpoint of `e670546`, or of a node with other limits, may hold adds
  that executed above such a placeholder. The simulation found it.
- A program's step limit looked like a cost hint, but its floor of 2^16 steps hid programs of 15 ms. The program now carries the reconnaissance's own
  exponent, and replay applies the floor.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Scheduling

A row hashes by its home and partition column into one of 4,096 buckets, and each zone
spreads all buckets (`base/placement/topology.go`) over its nodes. A node's
engine (`exec/shard/engine.go`) follows the logs and needs no consensus of its own.

When a home's frontier passes a record, the engine executes it at once if it can. Otherwise it installs a placeholder in the
chain (`exec/shard/chain.go`) of each key that the record may write. A transaction executes once
the versions just below its position are known. So it waits only for earlier writers of its own keys, and
never for a reader or for the rest of the log. A resolved record (`exec/shard/resolved.go`) runs no SQL. Its writes are
installed straight from the batch (`exec/shard/install_queue.go`), and it takes the steps of a transaction only if it exceeds 16 KiB or must wait for an earlier writer.

Rows that are not in memory are fetched (`exec/shard/fetch.go`) when their record arrives. While a fetch waits for the disk, that
home's frontier stays below the record, and other homes and reads continue.

Each home has its own engine (`exec/shard/home_engine.go`), goroutine, version log and latch. The log consumer runs their short turns itself, and
coordinates the transactions that span homes or nodes (`exec/shard/distributed.go`). Long steps (`exec/shard/work.go`) run on neither. Their transaction is suspended behind its placeholders meanwhile.

| Work | Runs |
|---|---|
| A long range read or program; decoding a large single-home record | As a *job* on another goroutine |
| Programs that span homes or nodes, beyond 16 in one turn of the log consumer | In shared jobs (`exec/shard/evaluation_group.go`) |
| A batch of the global log above 16 KiB | As a job (`exec/executor/global_job.go`). The node learns of its era when that ends |
| A long list of keys or writes | In *slices*, between which other transactions execute. Slots (`exec/shard/slots.go`) bound the jobs and slices of each home |
| An erasure that is too large to hold | As a sweep (`exec/shard/sweep.go`) after its commit. Checkpoints may fall between its slices, and its rows stay pending until the last |
| Snapshot reads | On the reader's goroutine, under a latch (`exec/shard/latch.go`) that the engine takes for one write at a time |

If a home's unfinished transactions exceed a memory limit, the node pauses its log (`exec/shard/backpressure.go`), but only while one of them can advance without another batch.
Well before that limit, received batches wait in their encoding (`exec/executor/delivery_queue.go`), so that homes which share transactions advance together. [The bound on pending work](pending-bound.md) has since replaced both rules.
Each periodic scan of the pending transactions runs less often (`exec/shard/survey.go`) the longer it is, so a backlog does not slow its own replay.

A program can be short in reconnaissance and long at its position. So replay has a step limit (`sql/eval/budget.go`) of two to four times the
steps of the reconnaissance, and at least 65,536. Beyond it, the attempt aborts as a stale guess.

A hot account would still queue behind each cross-border payment. A *bounded add* (`sql/plan/add.go`)
avoids that: for `SET balance = balance - 5 WHERE ... AND balance >= 5` the footprint declares bounds on the
change. If all pending versions are such adds, the engine computes the interval of possible balances. If the
guard, the `CHECK`s and the overflow test give one answer over that interval, the add executes at once.
Otherwise it waits. Executed adds that no read can tell apart are merged (`exec/shard/fold.go`).
