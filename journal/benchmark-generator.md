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
