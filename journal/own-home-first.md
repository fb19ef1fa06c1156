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

A foreign log that is 3 s behind proceeds at a multiple of its own rate until it is within 0.5 s. The multiple rises by a tenth in each 100 ms, and falls by 30% if the executor's ticks were 1.5 ms late on average.
Its floor of 2.5 replays a cut of 60 s in 40 s. A node that is starting has no clients, and is not paced. The constants are reasoned, not tuned.

## Periodic work

| Job | Before | Now |
|---|---|---|
| `FindOldestEra`, `ListOldestReadEras` | A scan, on each tick of the global replay | Counts by home and era |
| The checkpoint notice | All pending positions, encoded, sent to the whole region and decoded twice a second | Encoded once. From cluster version 6 on the repeats average 64 positions, since most carry only its hash |
| A checkpoint's pinned versions | Found, sorted and encoded under the executor's lock, with all homes paused | By each home before its next change, or by the checkpoint's goroutine |
| `readInterval` in the middle of a chain | Up to the whole chain | From the sums at the last such read: under 8 versions a read at lengths of 1,000 and 16,000 |
| Cleaning the versions of hot rows | A scan for each row | One scan |

A shorter notice that lowered its frontiers needed no new format. But one transaction in doubt behind the listed ones would then have kept every later input in the peers' outboxes, for as long as the cut lasts.
