# Closed-loop index scans

## Problem

With the [event loop](event-loop.md), 64 clients got a fifth fewer 20-row index scans a second than from `e670546`. The nodes used less CPU time for each, but only 2.8 cores instead of 3.3.

## Attempts

Three nodes and the clients had 8 cores of a shared machine. Each figure is the elapsed µs a scan, over 20,000 scans. The builds of one series ran in turn; series cannot be compared.

| Series | Build | Runs |
|---|---|---|
| 1 | `e670546` | 97, 66, 70, 76, 61, 68, 57 |
| | Before | 96, 80, 67, 75, 83, 69, 75 |
| | A worker for each 250 µs of queued work | 90, 80, 73, 78, 68, 71, 63 |
| 2 | `e670546` | 69, 78, 66, 74, 69, 70, 69 |
| | Before | 85, 84, 85, 77, 72, 80, 67 |
| | **That rule, and a worker yields to a new one** (`d4def74`) | 78, 70, 70, 73, 62, 66, 64 |
| | The same with 600 µs | 76, 79, 76, 69, 69, 67, 61 |
| 3 | `e670546` | 72, 76, 76, 72, 71, 59, 55 |
| | `d4def74` | 71, 73, 72, 67, 57, 56, 56 |
| | **And pages allocated once, and listed keys prefetched** (`5fa0d94`, `2e4250b`) | 73, 61, 60, 62, 62, 56, 52 |

**Wrong guess:** the rule alone was too cautious. A better rule gained almost nothing. Go reserves a new goroutine for the thread that created it, and another thread sleeps 3 µs before it
steals it, which the timer slack of a local cluster can stretch to 1 ms. A goroutine that yields goes to the global queue instead.

In one run of the reference workload with a build for each zone, sessions took 22.3, 22.3 and 22.4 s, and Go's scheduler 2.25, 2.29 and 2.20: before, with 250 µs and with 600.
