# The load generator and its model

## Problem

The generator shares a machine with the servers, must offer 42,500 operations a second at rate 5,000, and must tell
afterwards whether each acknowledged write survived, even if every node was killed during the run.

## Generator CPU

Rate 5,000 against PostgreSQL 15 on a shared 32-core VM, 5 s windows, one run each unless two figures are
given. Other work was running, so the latencies are noisy.

| GOMAXPROCS | Timer | Generator cores | Local read p50 |
|---|---|---|---|
| 32 | exact | 4.7, 5.2 | 0.32, 0.45 ms |
| 8 | exact | 3.6 | 0.36 ms |
| 4 | exact | 2.7, 2.8 | 0.43, 0.32 ms |
| 2 | exact | 1.9 | 5.1 ms (saturated) |
| 32 | 1 ms ticks | 4.4 | 1.29 ms |
| 4 | 1 ms ticks | 2.6 | 1.18 ms |

Wrong guess: that timer wake-ups were the cost. Batching operations into 1 ms ticks saved little and added 0.7 ms to
every latency. At GOMAXPROCS 4, `perf` puts 64% of the time in system calls, and 25% in waking the server's process from
the loopback write. So the generator keeps exact timers and limits GOMAXPROCS to 2 + rate / 1,250. Pipelining several
operations on a connection would be cheaper, but it would also lower the server's CPU figure; it was not tried.

## Trip steps

The first version always advanced the oldest ready trip, and requested a new one otherwise. The totals were right, but
the start of the run synchronized all trips, so the load came in waves of one routine. A test found it: the run ended
with no trip in state `requested`. The three routines now take slots in turn.

## Unknown outcomes

Treating every unknown write as an interval would make all accounts, earnings and ledgers of an interrupted trip
inexact. Instead, Verify checks that each trip's row lies between its acknowledged and its possible state, then derives
the debits, earnings and fees from the rows. Only transfers and top-ups need intervals.

## Hot-profile riders

Twenty riders in each of six regions at ten changes a second are 1,200 transactions a second, while the mix has 100
profile changes a second at rate 5,000. Both cannot hold below rate 60,000. The mix takes precedence, and
`--extra-hot-profile-rate` adds the remainder on request.

## The generator as the limit

One goroutine read all replies. On an overloaded VM at rate 2,000, `perf` gave it 12.5% of the generator's 69 µs for an operation. At that cost it
reads 115,000 replies a second, or rate 13,500, which is about where one machine had saturated with idle cores. So there is now a poller
for each 40,000 replies a second. This is an extrapolation: no run at such a rate was possible then.

By the same profile, the mutex of the transaction model allows about rate 55,000, and one region's reads 200,000 a second. The pools
already grew with the rate. The report now has the wait for a connection, and says when the generator was a limit.

## Event loops

At 400,000 transactions a second, each µs for an operation costs 3.4 cores, and the target was 20 µs. Event loops replaced the goroutine of each connection and the pollers.
These are alternating 6 s runs at rate 8,000 against three nodes of `74db538`, all on 12 cores of a busy VM, which they nearly saturate.

| Generator | µs for an operation | Completed a second | Connections |
|---|---|---|---|
| Goroutines, fixed pools | 38.3, 40.7, 36.3, 40.4, 37.8, 34.9, 37.9, 40.7 | 7,888 to 8,058 | 2,515 |
| Event loops, growing pools | 26.0, 23.8, 27.1 | 7,959, 8,004, 7,855 | 3,276 to 4,784 |
| The same, with spare connections used last and prefetching, on a busier VM | 29.4, 25.4, 30.5 | 7,481, 7,977, 6,869 | 4,302 to 4,726 |
| The same, with `--max-connections 2530` | 21.8 | 8,018 | 2,517 |

So the target is missed. System calls are 62% of the profile. Nine drivers of 2,800 operations a second each, with TLS, took 73 µs, probably because a pass then has about one operation.

Wrong guess: that growing pools cost nothing. When the machine's CPU is the limit, new sessions add work, and the servers' CPU for a transaction was 7 to 21% higher than in the
neighboring run with fixed pools. Comparisons of servers need the same generator.

Taking the last used connection first, as `pgxpool` does, should make sockets cheaper. It would also lower the server's figure, so it was not tried.

## Drivers of one region

Two steps of a cross-border trip run at the other region's gateway. Handing the trip to that region's driver would need a channel between drivers. Instead the rider's driver
sends them, and subtracts the kernel's lowest round trip of that connection. That has run only on loopback.

The loaded state is a function of the IDs, so such drivers scan nothing, and the check starts from that function or from one separate scan. Other runs find unfinished trips through
`riders.active_trip`, which cut a start on 100,000 riders from 0.82 and 0.74 s to 0.33 and 0.28 s.
