# Tails: ranges whose cost does not grow with their writers

## Problem

`ledger` [collapsed](bugs/bug-f500-hot-row-collapse.md) at 10,000 a second with only 4% stale attempts. A profile of one node of nine, at 6,000 a second, showed three quadratic costs.
Searching the pending span writers took 27%, scanning the rows of windows 27%, and removing a finished span writer 11%. Replaying the SQL took 7%.

## Steps

These ran on 12 reserved cores of a busy VM, with regions eu, us and br, one node a zone, Zipf(1.1) and 20% cross-border. All invariants held. Single figures are single runs.

| Step | Offered | Completed a second | Server µs | Stale, % |
|---|---|---|---|---|
| Before | 6,000 | 1,693 | 5,954 | 1.6 |
| Index span writers by partition and position | 6,000 | 5,175 | 1,915 | 2.7 |
| Tails, and a run without guards. These two were not timed apart | 6,000 | 6,005 | 1,112 | 0.03 |
| A later build, which still declares the guessed key inside a tail | 7,000 | All | 1,017; 1,035; 1,032 | 0.02 |
| That build without the key, if the guess met a pending write | 7,000 | All | 967; 980; 1,002 | 0.02 |

A tail permits access only from its last row upward. An insert needs no more to know that its key is free, and neither does `max() + 1`. Every owner supplies its own last row,
so their number depends on the placement. The input limit therefore ignores them, and a record has at most 64 tails.

The next table has two regions, alternating runs of 3 to 4 s, and builds that differ only by the first three steps and the removal of the retry gates. The cells are server µs.

| Workload | Before | After |
|---|---|---|
| `ledger` at 6,000 a second | 5,062; 5,271; 6,163, completing 1,383 to 1,588 | 847; 924; 929, completing all |
| `hot-account` at 15,000 | 300; 279; 299 | 307; 288; 308 |
| `transfers --zipf 1.1` at 15,000 | 395; 390; 391 | 395; 400; 383 |
| `auction` at 2,000 | 2,274; 2,341; 2,030 | 1,981; 2,166; 1,806 |
| `tpcc --size 1` at 800, all local | 4,491; 4,194; 4,048 | 4,234; 4,447; 4,174 |
| `fulfillment` at 2,000 | 2,663; 2,713; 2,332 | 2,752; 2,546; 2,909 |
| `fulfillment` again, keeping its windows during a lookahead | 2,428; 2,472; 2,517 | 2,559; 2,806; 2,471 |
| `fulfillment` again, with fewer runs without guards, on a busier VM | 2,585; 2,938; 3,072 | 2,660; 2,872; my time limit ended the third |

On an idle 32-core VM, six regions with one node a zone completed all 10,000 a second in three runs of `b5f1124`: 0.02% stale, 1,383 to 1,509 µs, and a local p99 of 195 ms.
On the 12 cores, `ledger-upsert` completed 7,991 of 9,000 offered, and `ledger-declines` 9,875 of 24,000, with 5,031 unknown outcomes.

## Options

| Option | Verdict |
|---|---|
| Let the compiler tell which key columns come from a row | Not built. That does not tell a counter from a foreign key, and must follow records, nested routines and pipelines. Comparing two guesses handles any syntax. Its price is that the attempts in flight are stale once, for each statement and gateway |
| Let owners read only the keys that the program touches | Not built. Other nodes need their inputs before they run it |
| Answer a dry run that writes nothing as a read | Not built. A decline of `ledger-resends` writes its request, and a decline of another home's row would no longer follow that home's acknowledged writes |
| Probe the skipped statements | Insufficient: the skipped `UPDATE` gives the number. So one more run ignores the guards |
| Keep the retry gates | Deleted. With and without them, in single runs, `auction` completed 4,065 and 4,000 a second, overloaded `fulfillment` 2,589 and 2,637, and `tpcc` 1,492 and 1,495 |

## Wrong guesses

- I deleted the windows, expecting the lookahead to serve all queues. `fulfillment` then cost 3,605 µs instead of 2,956, so the heads of queues keep theirs.
- My first version omitted a tail that met a scan. A ledger that reads its recent entries would always have been stale. The two now merge into an ordinary span.
- With two nodes a zone, I expected that sending inputs in the middle of a run would let the nodes overlap. `ledger` cost 1,499 µs against 1,461, and `ledger-fee` 3,144 against 2,480, in single runs.

## What remains

- With two nodes a zone, most payments run on both, and a chain of them alternates between the nodes. Two regions served `ledger` at 5,000 a second for 1,461 µs in one run, and
  only 4,333 for 1,888 µs in another. At that cost, six regions need more than 32 cores for 10,000 a second.
- A program that reads more than the last row below a counter still reads all rows of the writers queued before it.
- A counter that falls gets no window any more, only the lookahead.

## Six regions on an idle machine

`ledger` ran at 10,000 a second with Zipf(1.1) and 20% cross-border, three times in each layout, on 32 cores. The invariants held, nothing timed out, and 0.02 to 0.03% of the attempts were stale.

| Nodes a zone; build | Completed a second | Server µs | Local p99, ms |
|---|---|---|---|
| 1; `b5f1124` | 10,002; 10,001; 9,999 | 1,477; 1,509; 1,383 | 195; 195; 197 |
| 2; `a2cb8a9` | 7,560; 9,366; 10,018 | 2,909; 2,462; 2,257 | 4,112; 1,625; 261 |
