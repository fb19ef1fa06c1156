# Long cuts and slow links at the peak

At 400,000 transactions a second, India's log has 32 MB a second, and a node with all mirrors stores 104. Four parts of the logs were sized for a tenth of that.

## The mirror's window

A region that was 800 ms slower lagged by 9 s on separate machines. The window was twice the product of the delivery rate and the lowest round trip of the last 5 s, from 8 to 64 MiB.
When a link became slower, that round trip was outdated, so the window stayed small while a backlog built up. Each change of source started at 8 MiB again.

`TestMirrorKeepsUpWhenItsLinkBecomesSlower` runs the publisher and the subscriber in simulated time, over a link of unlimited bandwidth whose delay rises from 150 ms each way. The table has the highest lag in seconds.

| Delay afterwards, each way | Window | At 40,000 a second | 120,000 | 400,000 |
|---|---|---|---|---|
| 550 ms | By the lowest round trip | 0.55 | 1.76 | 4.67 |
| | At least 2.5 s of the highest rate | 0.55 | 0.55 | 0.55 |
| | **64 MiB** | 0.55 | 0.55 | 0.55 |
| 950 ms | By the lowest round trip | 0.97 | 4.30 | 5.97 |
| | At least 2.5 s of the highest rate | 0.97 | 1.01 | 1.15 |
| | **64 MiB** | 0.97 | 1.01 | 1.15 |

The second design kept the estimate, and had to start each session at 64 MiB anyway. The estimate was meant to keep the queue of a saturated link short. But a sample that includes the queue replaces the lowest
round trip after 5 s, so by its own rule it doubled up to 64 MiB there too. The constant window therefore costs only the first seconds of a saturation, and it deletes the estimate.
The transport's queue to another region had to grow with it, from 32 to 160 MiB, since a dropped message restarts the session.

The test has no TCP. The kernel's buffers and its congestion control can still limit a real link.

## Retention

The defaults of 1 GiB for a node and 8 GiB for a region lasted 33 s and 4.4 minutes at the peak. Beyond them, terabytes are copied. Now the files of the logs may take half of the space that other files leave on the disk.

| Option | Why not |
|---|---|
| Larger constants | They fill a small disk, and are too small for a large one |
| A share of the disk's capacity | Rows, or other virtual nodes, may have taken that space |
| All but a reserve of 20% | A shared disk that is fuller would retain nothing |
| Dividing the budget among the logs | They share segments, which stay until every log has dropped them. So the store selects the oldest segments, and each log drops its entries in those |

The index in memory has its own bound of 4 million entries a log, which the 8 GiB implied before. The age limit for a node stays at 120 s, since the purge deadline and the outbox end its replay at about the same time.
A returning region may have a smaller disk than its peers. So a mirror pauses while its leader's disk is past that bound with over a minute of batches that the executors still need.
**Not solved:** a node that restarts during a long cut reads all retained segments first.

## Serving a backlog

Reading the code showed three ways in which a returning region cost the others. The pass read each entry from its file, so a cold disk stalled every log of the node. The backlog was compressed by the worker of the live mirrors, which
waited behind it. And a window holds more messages than that worker's queue of 256, at which the pass blocks. Now the pass only looks up the entries' offsets. A worker for each log reads, compresses and sends them, with at most 64 tasks.
`TestStalledReadOfABacklogDelaysNoOtherRegion` stops that worker for good.

## A lagging executor

One executor that was 5 s behind slowed its region's mirror to the lowest pace. It now takes a majority of the executors that read from the mirror's leader, and at least two.

## The pace in seal time

The pace counted each batch as 5 ms, so its floor of 1.5 meant 3 for a loaded log, and would be below 1 for a log that seals more often. It now uses the seal times, with a floor of 3.
