# Deferring the writers of a hot row

## Problem

One region on 18 machines logged 97.9% of its commits as write sets at 30,000 a second, 86.0% at 60,000, and 83% above that. A replay costs about ten times a write set, in each of 18 zones,
and more load lengthens the time from a read to its validation. So the loss feeds itself.

The leader repairs a stale record only with a row that it knows, and it does not know what a logged program writes. If the next writer of that row is stale, it is logged as a program too.
A row with several writes in each such time therefore never becomes known again, and all its readers are replayed. In the reference workload a fifth of the transactions read a city's surge, which fits the 83%.
One replay starts it: each change of era, a missed repair budget, or a collision in the row cache.

## Options

| Option | Why not |
|---|---|
| Prevent the first replay | There are too many causes, and one miss lasts forever |
| The leader runs the logged programs once a later record supplies the row below them | No record waits, but the leader must keep each program's other inputs, and a mistake is a wrong write set |
| Send the writers back to their gateways | A refusal must be logged to be safe against a resent record |
| The leader reads the row from its owner | The writers must wait just the same, and the read needs its own [confirmation](read-confirmation.md) |
| **The leader returns the writers to its queue until a current reader supplies the row** | Chosen. A wrong decision only delays a record |

## Design

| Question | Choice |
|---|---|
| Which writers wait | Those of a row with at least four stale readers in the batch that do not write it. So few wait for the benefit of many, and a plain counter, whose clients may all be waiting, is left alone |
| Where the row comes from | The inputs that every submission carries for a repair. They are confirmed, and the resolver has just found the read current |
| How long | One time from read to validation, as a rule. The limit is twice the record's own staleness, and 64 batches |
| The repair budget | Writers of stale rows are repaired before all readers. One that finds no budget waits for up to eight batches, if its row has such readers |
| Failed repairs | They are logged after all others, since they make their rows unknown |
| The row cache | Its ring held 80 ms of a log at 120,000 a second, and holds four times that now. Its index has four ways, so a hot row no longer loses its slot to a cold one |

## Measurements

`TestReadersOfAHotRowAreRepairedAgainAfterAReplayedWriter` runs the production sequencer with 20 readers and one writer a batch, whose reads are five to eight batches old. After one logged program it replays
at most 160 records. Without deferral it replays all of them.

On a cluster of six nodes, `pgbench` sent 8,000 updates a second that read one row, which 5% of them wrote, and about one global write a second. The share of write sets was 84.3 and 96.7% before, and 99.1 and 97.4% after.
CPU time did not fall (189 and 200 µs before, 228 and 219 after): with three copies of so small a program, a repair saves little. The first run was overloaded.

The simulation seldom has four such readers. Its resolver tests also passed once with a threshold of zero.
