# The own home first, and periodic work under a backlog

After a cut, a region replays five foreign logs while its clients wait for the sixth. All limits of the executor were node-wide, and several periodic jobs visited every pending transaction under its lock.
Four minutes after one collapse, `TakeSnapshot` took 33 of 90 s, `chain.readInterval` 16, `receiveNotice` 4.5 and `FindOldestEra` 3.2.

## Limits

| Limit | Before | Now |
|---|---|---|
| Unsaved bytes and rows | Every log paused at the bound | Foreign logs pause when their homes have three quarters of the bytes, or 450,000 rows less than the bound |
| The outbox | Every log paused at eight times its size | Foreign logs pause at six times |
| The row cache | Divided by recent insertions, so a backlog evicted the rows that clients read | The own home keeps what it has inserted, up to a third. A single busy foreign home gets 60% instead of 90% |
| The cores | A backlog was appended as it arrived | It is paced, as below |

## The cores

Go has no priorities. The mirror's [pace](catch-up-pace.md) sees only the node that leads the mirror, and its entries of up to 1 MiB reach an executor as bursts.

| Option | Why not |
|---|---|
| At most half of the cores for foreign homes | It leaves out the log consumer, the loaders, compaction and garbage collection, and half of two cores is too much. Not built |
| Appending the own home's batches first | A turn appends all that it may, so the order changes nothing |
| **Spacing a backlog's batches by their seal times** | Chosen. It limits all work that follows from them, and keeps the foreign logs level with each other |

A foreign log that is 3 s behind proceeds at a multiple of its own rate until it is within 0.5 s. The multiple rises by 3% in each 100 ms, and falls by 30% if the executor's ticks were 1.5 ms late on average.
Its floor is 4. A node that is starting has no clients, and is not paced. Neither is a log with whose home the region commits in the current view, so a cluster of two regions has only the mirror's pace.

### Measurements

Six regions of three nodes ran the reference workload at 10,000 a second, on an otherwise idle 32-core machine. Each node of jp had two cores, and jp was cut for 25 s. The figures are jp's local write p99 in ms, before the cut and
from the heal on, in alternating runs.

| Build | Until the lag is under 2 s | Until 3 s after that | Current after |
|---|---|---|---|
| No pace | 35 and 199; 21 and 63; 21 and 51 | | 5 to 6 s |
| Floor 2.5, rising by 10% | 25 and 33; 23 and 37; 21 and 29 | | 7 s |
| The same, on a noisier host | | 34 and 114; 28 and 131; 26 and 262 | 9 to 13 s |
| Floor 2.5, rising by 3%, on that host | | 19 and 68; 42 and 45; 47 and 110 | 11 to 13 s |

The first comparison looked like a success, because it ended too early. **In the second in which the lag fell below 2 s, p99 was 0.3 to 1.6 s** in five of the last six runs. With three nodes on one core it reached 6 s, while one node still lagged by 19 s.
The explanation, from the code, is the readmission: cross-border transactions resume once one node is within 2 s, they wait for the paced logs, and local ones wait behind them. So the pace now ends with the readmission.

With that and a floor of 4, three regions ran 4,000 transfers a second with a cut of 60 s, on four cores of a busy machine, and jp's three nodes shared one. jp was current after 20 to 23 s, and no second had a p99 above 310 ms.
Its p99 was 85, 153 and 173 ms through 3 s after that. Before the cut it was 107, 126 and 123 ms, which is too noisy to confirm that it at most doubles: during the cut it was 34 to 64.

On 126 machines at 120,000 a second, jp's p99 was 120 to 430 ms before a cut of 60 s, and 150 to 300 ms after it. But it replayed at only 2.2 times the live rate with 45% of its cores idle, which is about the floor of 2.5. The floor is now above
the mirror's, which also keeps the busy nodes of a region level.

## Periodic work

| Job | Before | Now |
|---|---|---|
| `FindOldestEra`, `ListOldestReadEras` | A scan, on each tick of the global replay | Counts by home and era |
| The checkpoint notice | All pending positions, encoded, sent to the whole region and decoded twice a second | Encoded once. From cluster version 6 on the repeats average 64 positions, since most carry only its hash |
| A checkpoint's pinned versions | Found, sorted and encoded under the executor's lock, with all homes paused | By each home before its next change, or by the checkpoint's goroutine |
| `readInterval` in the middle of a chain | Up to the whole chain | From the sums at the last such read: under 8 versions a read at lengths of 1,000 and 16,000 |
| Cleaning the versions of hot rows | A scan for each row | One scan |

`TakeSnapshot` held the lock for 12 ms with 5,000 pending transactions and 256 ms with 80,000, and now does for 3 and 70 ms, on a busy machine. **It still lists each pending record,** as the search for copies in doubt does once a second.
Only the bound on pending work limits those.

A shorter notice that lowered its frontiers needed no new format. But one transaction in doubt behind the listed ones would then have kept every later input in the peers' outboxes, for as long as the cut lasts.
