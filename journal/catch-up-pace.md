# The pace of catching up

## Problem

A mirror that was far behind got five times its log's rate. After a 15-minute cut that tripled local p99 on nodes that were 70% busy
([acceptance.md](acceptance.md)), and an idle region could have gone much faster.

## Design

Each request of a mirror carries one bit, and the publisher multiplies the rate by 0.6 if it is set and by 1.2 if not, about five times a second.
The bit is set if the mean scheduling delay of the last 200 ms exceeds 3 ms, admission control saw congestion, or an executor is 1,024 batches behind the
mirror. The rate starts at its floor of 1.5, so a heal starts with no burst. The constants are reasoned, not tuned.

| Option | Why not |
|---|---|
| The process's CPU use as the signal | It misses other processes, such as the tunnel that took a third of the test machines |
| The lag of the own home, with a low threshold | A dormant log lags by up to 50 ms on an idle node |
| No floor | A region that stays busy would never be readmitted |

The signal covers only the node that leads the mirror, and the executors that read from it.

## Measurements

Two regions on one shared machine, a core for each node, a cut of 25 s, one run each. Local p99 covers both regions.

| Transactions a second | Pace | Lag in each second after the heal, in s | Local p99 before the cut | While catching up |
|---|---|---|---|---|
| 2,500 | Fixed | 23 19 15 11 7 3 0 | 63 ms | 64 ms |
| 2,500 | Adaptive | 25 21 16 15 14 11 7 3 0 | 60 ms | 75 ms |
| 3,400 | Fixed | 23 19 15 11 7 3 0 | 99 ms | 67 ms |
| 3,400 | Adaptive | 25 23 19 15 8 4 2 0 | 67 ms | 64 ms |

The pace rises and falls as designed, but **these runs show no gain**: one foreign log with cached rows is too cheap to hurt at the fixed pace.
The case that failed has five foreign logs and cold caches, and has yet to be run again.

## The window of an executor

An executor that is 256 batches behind another home's log gets a window of 128 KiB, so that its own home's batches wait behind little. At 120,000 records a second, in a zone of four nodes, that is two slices.
With the 16 ms that a round trip took between loaded machines, it then received 1.1 times the log's rate, so a stall of 1.3 s would have lasted. The stage benchmark has no such delay, and missed it.
The window now also admits 16 batches. `TestExecutorCatchesUpWithALogOfLargeBatches` receives 220 batches a second without that, and over 600 with it. It was found by reading, and not seen on a cluster.
