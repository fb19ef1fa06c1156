# Where the time goes

**This is not the full size.** The goal is 400,000 transactions a second on separate machines. No cluster was available, so these runs used one idle 32-core AMD EPYC VM: six regions,
18 processes that stand for machines, the generator and the link proxy. [The runs on 126 machines](peak-on-real-machines.md) had another limit, the log consumer, and have not been repeated.

`scripts/measure-time-shares bin/domicile 200000 5000 15000 30000` ran three times on `a8de9fd4`, in turn with `a83b7af`. A cell has the three runs, each with a window of 15 s.
The host withheld 237, 43 and 11 CPU seconds from them. The invariants were not checked. Each transaction comes with 7.5 reads.

| Offered transactions a second | Limit | 5,000 | 15,000 | 30,000 |
|---|---|---|---|---|
| **How long it took** | | | | |
| Completed a second | 84,000 | All | All | 24,822; 26,248; 26,427 |
| Reads served, % | 100 | 100 | 100 | 39; 44; 44 |
| Local write, typical, ms | 1.1 | 15.4; 13.5; 13.3 | 21.6; 22.6; 20.8 | 1,467; 1,297; 1,249 |
| Local write, slowest 1%, ms | 1.1 | 35; 22; 21 | 52; 54; 47 | 2,824; 2,398; 2,425 |
| Local read, typical, ms | 1 | 4.3; 3.9; 3.9 | 8.0; 8.4; 7.4 | 8,634; 8,204; 8,340 |
| Local read, slowest 1%, ms | 1 | 17; 8; 8 | 38; 36; 30 | 10,109; 10,076; 10,076 |
| Cross-border write, typical, ms | 150 to 300 | 273; 260; 258 | 282; 284; 280 | 404; 395; 397 |
| Cross-border write, slowest 1%, ms | 300 | 361; 344; 343 | 518; 394; 382 | 861; 846; 848 |
| Cores of the nodes | | 10.5; 10.5; 10.8 | 16.1; 17.4; 17.8 | 19.2; 20.6; 20.4 |
| **Mean wait of a request in each phase, on the first 16 nodes, ms** | | | | |
| Read index | 1 | 2.2; 1.7; 1.7 | 3.3; 3.5; 3.2 | 5.5; 6.0; 6.1 |
| Rows from another node | 0 | 4.0; 3.3; 3.3 | 7.4; 7.6; 7.2 | 10.0; 11.0; 11.1 |
| Local commit | 1.1 | 5.7; 4.9; 4.7 | 7.0; 7.5; 7.2 | 11.0; 12.1; 12.0 |
| Cross-border commit | | 183; 183; 179 | 185; 186; 187 | 199; 200; 201 |
| Contention | 0 | 0 | 0 | 0 |
| **The nodes, ordered by their mean local commit, ms** | | | | |
| Half of them (the 9th) | 1.1 | 5.5; 4.6; 4.5 | 7.5; 7.7; 7.8 | 10.9; 12.6; 11.8 |
| 90% (the 16th) | 1.1 | 7.1; 6.0; 5.4 | 8.6; 8.8; 8.3 | 14.1; 14.6; 14.7 |
| The last | 1.1 | 7.5; 6.1; 5.8 | 8.8; 9.4; 8.6 | 14.5; 15.5; 15.0 |
| **The first 16 nodes' time, % of the window** | | | | |
| Computing in the process | | 33; 36; 37 | 61; 67; 71 | 78; 86; 85 |
| Computing in the kernel, for sockets, files and wake-ups | | 22; 22; 21 | 25; 27; 30 | 25; 26; 25 |
| Sending, on the busiest link | | 4; 3; 3 | 3; 3; 4 | 3; 3; 3 |
| Writing and syncing the log | | 25; 18; 16 | 26; 30; 30 | 44; 49; 49 |
| Runnable, waiting for a core | 0 | 34; 24; 34 | 90; 93; 85 | 132; 141; 141 |
| **The last two nodes** | | | | |
| Their regions | | in, in; eu, in; in, us | eu, in; eu, in; jp, eu | in, in; eu, in; in, eu |
| Computing in the process, % | | 52; 40; 47 | 82; 80; 59 | 100; 102; 101 |
| Waiting for a core, % | | 35; 23; 31 | 101; 101; 82 | 141; 144; 145 |

## How it was counted

- **The limits of latency.** The proxy puts 1 ms between zones, and a sync of 4 KiB took 0.11 to 0.14 ms on this disk. A write needs one of each. A read needs one round trip, since no clock is trusted.
  A cross-border write needs one round trip between its regions.
- **The limit of throughput** is 32 cores over 18 copies at the 21 µs that [a zone needs to apply one](../docs/performance.md#stages). That is this code's measured cost with free gateways and reads, so the hardware's own limit is higher.
- **Shares** come from `/proc` and the [stage metrics](../docs/monitoring.md#stages). A node has several threads, so they overlap and can exceed 100. The rows for sending and the log are wall time, which includes waits for a core.
- A request can pass a phase several times or not at all. The metrics keep only a sum and a count for a phase, so there is no percentile for one.

## What it shows

- **No result is within twice its limit, except cross-border writes.** At 5,000 a second a local write takes 12 times its limit, and a read 4 times. The machine serves a fifth to a third of its limit of throughput.
- **The nodes have no long tail.** The last is at most 8% behind the 16th. In eight of nine runs the last two computed more than the others, and all but one of the 18 are in the three largest regions. So the cause is more work. No run had a fault.
- **At 5,000 a second the nodes mostly wait for each other.** A write passes up to three phases in turn, each with an exchange between zones, and each takes two to five times the link's round trip.
- **From 15,000 on they wait for a core** about as long as they compute, or longer. The generator took 3 cores. The link proxy's share was not measured.
- **At 30,000 requests take seconds, although no phase takes over about 12 ms within a region.** So the time is spent before the phases, in queues. Reads reach the 10 s for which the generator waits for a connection.
  These runs do not tell the generator's wait for one of its 12,000 connections from the gateway's admission.

## What stands in the way

Nothing was sped up after these runs. On one machine the limit is CPU time: about 1,150 µs for a transaction and its reads at 15,000 a second, against 380 for its copies. The limit of latency is the number of exchanges
that a write makes in turn. Whether the log consumer still limits separate machines needs a run on them.

`a83b7af` had the same shape. Its quietest run had local writes of 13.3, 17.9 and 1,018 ms, and completed 27,208 of the 30,000. Its other two runs were slower than all three above at 15,000 and 30,000.
