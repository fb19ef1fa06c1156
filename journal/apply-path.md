# Applying the logs at the full rate

**Problem.** A zone of six nodes held 200,000 records a second. At 400,000 it fell to 25,000 ([stage benchmarks](stage-benchmarks.md)). The targets were 400,000, twice that in a catch-up, and 18 µs for a copy.

## Design

- **Direct installation.** A small resolved record is decoded once into flat arrays, and its writes are installed under one hold of the latch. It becomes a transaction only under a lower placeholder or span writer, or while a
  checkpoint is overdue. An add passes pending adds. A batch of 500 such records takes at most 10 allocations. The simulation catches three planted defects: ignoring placeholders, ignoring span writers, and dropping the outcome.
- **Shared jobs.** The log consumer evaluates 16 distributed programs in a turn, and hands the rest to jobs of 32. A lightly loaded node so wakes no goroutine.
- **Pacing.** Batches wait encoded. A home with many unfinished transactions stays within 250 ms of the homes that it shares transactions with, if those have a backlog here, and within 1 s of its execution.
- **Budgets.** Above 1,024 pending transactions, each periodic scan waits 20 µs for each before it repeats, or 80 if it visits their keys. A request round visits at most 8,192.
  A checkpoint, a view change and the search for the oldest era still scan them all.
- The journal of outcomes keeps pages of consecutive serials. Early checkpoints scale with the row cache, and huge pages cover 16 GiB of the heap instead of 2.

## Measurements

`domicile bench zone --duration 5s` at 400,000 a second, on 12 reserved cores of a busy 32-core VM. **Each row is a single run**, and includes the rows above it. The same function's cost varied by 10% between runs.

| Build | Applied a second | µs a copy | With the last checkpoint | Catch-up a second |
|---|---|---|---|---|
| Direct installation and shared jobs | Did not finish in 88 s | | | |
| Pacing, and budgets for most scans | 53,600 | 133 | | 183,000 |
| Bounded request rounds | 205,000; in a second run 33,400 | 49; 200 | | 261,000 |
| A budget for the scan of pinned versions; stalls detected by their effect | 179,000 | 55 | | 204,000 |
| Logs with repairs and verdicts: 3.3% replayed instead of 15.3% | All | 23.3 | | 366,000 |
| Paged outcomes, pipelined prefetches, longer checkpoints, a slicing goroutine for each home | All | 23.7 | 26.2 | 435,000 |
| The same at `5b4821d` | All | 23.4 | 25.9 | 452,000 |
| No part in a home of which the node has no row (`44db553`, reverted) | All | 23.7 | 26.1 | 410,000 |

So the rate is held only together with repairs and verdicts. **The catch-up rate and the cost of a copy are missed.** Twelve cores allow about 500,000 a second at this cost.
The last three rows show no gain in the total. In the profiles, the paged journal went from 1.0 to 0.5 µs, and the omitted parts took the homes' turns from 10.0 to 9.3. The prefetches and the huge pages gained nothing measurable.

One pair of runs isolates these changes from repairs and verdicts. On the same logs without either, at 150,000 a second with 800,000 riders, `5d7cef4` took 48.1 µs a copy and caught up at 146,000 a second.
`44db553` took 38.1 and reached 292,000. It also had the new slicer and transport. With repairs and verdicts, six shared cores that were offered over four times what they could apply took 36 µs a copy.

| Part of a copy, from the profile of the sixth row | µs |
|---|---|
| Write sets: installing; decoding; fetching rows | 3.6; 1.9; 1.0 |
| The log consumer: routing, the commit rule, the exchange, most SQL, and short turns of homes | 7.8 |
| The homes' other work, mostly for distributed transactions; shared jobs | 2.3; 0.5 |
| Checkpoints | 2.4 |
| Slicing, sockets, the scheduler and the rest | 4.9 |

The 7% of the records that are cross-border or replayed still cost more than all write sets. A 5 s window has almost no compaction and no cleaning of the version log, so a long run costs more.

With 36 nodes at 1,700 transactions a second, before verdicts, the executors took 20% of the nodes' CPU, or 50 µs a copy. A sixth of that was SQL, and no other function stood out. Even free copies would not halve that cluster's cost.

## Not built

- Grouping resolved writes by bucket in the batch. Decoding and slicing together are 2.5 µs, of which it might save half, for a new stored format in which a transaction's writes lie apart from its ID.
- Installing a validated record without gathering. A checkpoint cannot hold a transaction that has finished in only some homes, so every part must first report that it can install.

## Wrong guesses

- Cheaper installation would end the collapse. It only moves the rate at which that starts.
- Bounding the scans was enough. Requests for inputs also grow with the backlog, and cost the peer that is already behind.
- A home that waits may proceed once the oldest transaction has not advanced for a while. That position came from a budgeted scan, so a large backlog looked like a stall, which admitted more and delayed the next scan.
  One run in two collapsed. A stall now means that the home's unfinished transactions have not shrunk, and it admits only 2 MiB.
- The benchmark's figure included storage. A short window leaves many rows unsaved, and longer checkpoints would have looked like a gain. The report now also counts the last one.
- Every key of a resolved record is in its home. See [F540](bugs/bug-f540-write-set-outside-its-homes.md).
