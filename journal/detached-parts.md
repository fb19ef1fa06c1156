# Validated records without the coordinator

Every zone applies every transaction. On 126 machines a copy took 45 µs, and the log consumer, one goroutine, would have saturated near 176,000 transactions a second.
A validated cross-border record cost about 130 µs without running any SQL: it went through each home's mailbox three times (commit, gathered, conclude) and back once more.
And verdicts and adds did not describe the rows that they replace, so each needed a read of storage, at about 20 µs.

## What was built

**Explicit states.** Seven of a transaction's booleans became a phase and a pause, with tables of transitions (`shard/phase.go`). Twelve seeds of the simulation gave identical summaries before and after.

**Parts arrive late, and detach.** A cross-border record gets its part in a home only when the home is released to its position. The home's verdict is then known, and in a third region
the later of two homes usually knows the decision too. When the record commits with all verdicts, the Engine reports the outcome, sends each part one command and forgets the record.
The part becomes a single-home transaction. If it has no placeholders yet, it needs none. If some home has no verdict, the parts continue into the ordinary replay, and only then load the rows that they read.

Logged outcomes would fit at the same point: `detachParts` takes any complete set of logged writes. They would add span writes, and detaching a record before all its homes are released, for which `isPassed` must then go by home.

A checkpoint can now hold a record that has finished in one home only, which needs cluster version 6. Below that, the Engine installs validated records as before.

**Undo in verdicts, and cold adds.** A verdict's assignments describe the superseded rows, as those of write sets do. An add to a row that nothing has written for 10 s is logged as an assignment of the sum,
with an exact read instead of a slack. In a verdict it stays an add, with the row below it.

**Handing off.** On separate machines, at 120,000 a second, the consumer was still 37% busy. Of its CPU time, 29% were the short turns of homes and 23% programs, which it runs itself to save a wake-up.
It now hands off more of those for as long as it is over 40% busy (`executor/offload.go`).
A machine without an idle core looks busy too, and there each handoff adds a wait of several milliseconds to every exchange of inputs. So the level falls while the homes wait over 3 ms for a core. On separate machines they waited 0.3 ms, or 1.2 in an overload.

## Figures

`domicile bench zone --rate 400000 --riders 2000000 --duration 3s --nodes-per-zone 5` on an otherwise idle 32-core machine, in three alternating runs. The first column has both version constants raised to 7, so its parts already arrive late.

| | Without detaching and Undo | With both |
|---|---|---|
| µs for a copy | 23.2 (21.3 to 23.3) | 19.6 (17.1 to 20.1) |
| With the last checkpoint | 25.2 (23.3 to 25.4) | 21.9 (18.5 to 22.0) |
| Rows read from storage for a copy | 0.50 | 0.18 |
| Consumer busy, % | 38 (35 to 40) | 36 (29 to 37) |
| Its CPU time in five nodes, s | 6.7 (6.2 to 7.0) | 5.9 (5.0 to 6.1) |
| Catching up, millions a second | 1.17 (1.03 to 1.26) | 1.17 (1.12 to 1.32) |

The two changes were not timed separately. The saved reads explain most of the gain, and detaching a tenth of the consumer's time. That is far less than 130 µs for each validated record suggested: both sides still decode it,
assign its owners and add placeholders, on memory that is cold at each step. The target of 15 µs is missed, and these runs are too short for compaction.

Handing off, by itself and before the limit of 3 ms, on the same input:

| | Without | With |
|---|---|---|
| µs for a copy | 17.2 (17.0 to 18.2) | 18.2 (17.5 to 18.6) |
| Consumer busy, % | 30 (30 to 33) | 28 (26 to 28) |
| Catching up, millions a second | 1.28 (1.12 to 1.34) | 1.36 (1.25 to 1.37) |

Only the middle row lies outside the other's range. The consumer hardly reaches 40% here, and in a backlog it stays 90% busy with its remaining work. So the gain that the profile of separate machines promises is not shown by this benchmark.

## Rejected

| Option | Why not |
|---|---|
| Checkpoint a detached part as a resolved record, which needs no new format | Salvage identifies records by position, and would have applied the whole record from the logs again, in the finished home too |
| No part in a home where the node owns no key | About 3% of a copy with ten nodes, by the profile. But the bound on pending work and the quarantine count parts |
| An add carries its base row, and a node uses it if it has evicted no later write | No new conflicts, but a wrong base would change the row for good, and digests hash only the deltas |

## What went wrong

- The stage benchmarks ran at cluster version 4, in one era, with all rows in memory, and hung above six nodes. They now run at the newest version, with a fare change each second, and restart after the load. `--all-zones` adds the other zones.
- One generation of the input for 400,000 a second ended without a result, and its error was not kept. Three others succeeded.
- An `Undo` must not fill the cache while a lower span writer is pending, or while a checkpoint is being restored: it may describe a write that this node has yet to make.
- The simulation catches five planted defects: `ForgetDetachedParts`, `RepeatFinishedParts`, `DetachWithoutSection`, `DetachWithoutOutcome` and `UndoUnderSpanWriter`.
  It missed a sixth in 24 seeds, a restored part without the placeholders of its unwritten keys. `TestDetachedPartsFinishIndependentlyAndOnceAcrossARestart` covers that.
- At first, an undecided part also took the row below its placeholder from the verdict, and a replay could then read it. After a recovery that loses the commit which wrote that row, nodes would differ by
  what they had in memory. So would the sum of a validated add (F2241). Only the assignments of a part that arrives validated use `Undo` now, and the row below a cold add in a verdict is unused. The figures above precede that change, which costs some reads of storage.

## What stands in the way

With ten nodes on four cores that other programs also saturated, catching up fell from 142,000 a second to 9,000, and to 2,000 in a busier run that also handed off. The consumers waited 9 to 17 ms for each turn.
The likely cause is that the bound on pending work then allows few records for each exchange of inputs. That was not verified.

The profile of a copy is flat: nothing but sockets exceeds a tenth. A third of the cross-border records are still replayed, mostly for a stale `cities.surge_percent`, by each writing node of all 18 zones. Only logged outcomes remove that.
