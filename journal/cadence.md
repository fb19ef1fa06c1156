# Batching intervals that follow the CPU headroom

## Problem

A record waited 1.3 ms for its seal on an idle cluster, and 4.6 ms at 1,000 a second. Clients' sockets were read every 2 ms, and read index rounds were 1.5 ms apart.
Those intervals suit a full node. The seal's interval had its own rules by batch size and rate, and none of them knew whether CPU time was short.

## What each level costs

One region of nine nodes, on an otherwise idle 32-core machine, with the intervals fixed. Each cell is the median of three runs of 5 s: write p50 and read p50 in ms; server µs for a transaction and its reads.
A write still made all its exchanges of `2bd654c9`.

| Seal, client poll, index round, peer poll; ms | 500 a second, on 12 cores | 6,000 a second, on 20 cores |
|---|---|---|
| 1.25, 0.25, 0.25, none | 6.8; 2.5; 6,262 | 10.2; 3.9; 1,663 |
| **1.25, 1, 0.75, none** | 6.7; 2.6; 6,262 | 9.9; 4.1; 1,498 |
| **2.5, 1, 0.75, none** | 7.9; 2.6; 5,889 | 10.3; 3.8; 1,486 |
| 2.5, 1, 0.75, 0.25 | 8.7; 3.0; 6,837 | 11.7; 4.4; 1,618 |
| **5, 2, 1.5, none** | 9.7; 2.8; 4,817 | 11.8; 4.0; 1,259 |
| 5, 2, 1.5, 0.5 | 11.6; 3.6; 4,899 | 14.4; 5.1; 1,238 |
| **10, 2, 1.5, none** | 10.0; 2.9; 4,988 | 15.0; 4.0; 1,157 |
| 10, 3, 3, 1 | 14.4; 5.1; 3,901 | 20.5; 6.6; 993 |

## Choice

One controller takes the bold rows from a utilization of 0, 30%, 45% and 70%. At 6,000 a second, the last 2 ms cost a fifth more CPU time, so the short intervals end early.

- Utilization is the higher of two shares: that of the cores on which the process may run, with other processes and withheld time, and that of `GOMAXPROCS`. The process's own time alone would see headroom on a machine that 18 nodes fill.
- "Seal on arrival" needed no new rule. A log already sealed at most once in each cell of a grid, so only the cell became shorter.
- A replica sends a slice of each batch to each node of its zone, so the interval is at least 0.25 ms for each: 2.5 ms with ten nodes.
- 1.25 ms is the shortest, because a log retains 4 million batches and a region may be away for an hour.
- The nearest mirror got each batch at once, which raised the messages between regions 2.6-fold in a first patch. It now gets one message in 5 ms at most.
- The rule by rate is gone. The one by batch size stays for the 10 ms level alone: without it, a lone client of a busy machine would commit half as often, and save nothing.

Against fixed intervals, the controller changed nothing near saturation: 479 against 477 µs in one region, and 1,090 against 1,147 in three.

## What failed

Commit `1c1ab48b` also polls peers' sockets at intervals, which spaces the flushes of the replies. At 0.25 and 0.5 ms it saved no CPU time and added 1 to 2.5 ms to a write, probably because the timer's wake-ups replace those of the messages.
At 1 ms, with longer client intervals, it saved 14% for 5.5 ms. That might pay above 85% utilization, but it also slowed writes at 500 a second by 4 ms, and its effect on the capacity was not measured.
