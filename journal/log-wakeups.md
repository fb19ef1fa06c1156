# Wake-ups in the logs and peer links

## Problem

At 10,000 transactions a second the logs took 149 µs of each, the peer links 115 and Go's scheduler 228, against a budget
of 30 for the logs. An idle cluster should use under one core, and used 1.5 before the cross-region groups grew from 6 to 18 voters.
**Neither target is shown to be met.**

18 idle nodes made 31,000 context switches a second, at 35 µs or more each, and received 18,700 messages in 5,900 reads:

| Messages a second | Kind |
|---|---|
| 9,900 | Raft, of which about 4,000 are heartbeats and their responses |
| 3,200 | The groups' distance probes |
| 3,000 | Link pings, clock probes and reports to witnesses, each every 200 ms |
| 1,500 | Batches to mirrors, certificates and acknowledgements |

By the code, a node also had about 330 timer expiries a second, at unrelated times. A runtime timer wakes the poller's thread,
a second one to look for work, and the runtime's monitor. A message passed from the reader to the log server to a writer.

## Conditions

Other work kept the 32-core VM at a load average of 105 to 210. Caches were therefore cold, threads queued, and wake-ups
coalesced by themselves. Builds ran **side by side** instead of in turn, so only the figures of one row compare. Each
has three windows of 3 or 4 s on one cluster, from the threads' `schedstat`. Latency could not be measured.

## Changes

| Change, on 18 idle nodes | Cores before | Cores after | Thousand switches a second |
|---|---|---|---|
| The log server writes to the sockets itself, once for each peer and pass. So do probes | 2.32, 2.25, 2.51 | 2.24, 2.29, 2.52 | 30.3 to 29.1 |
| That, and a pass runs on the reader, the sync goroutine or a timerfd's goroutine | 2.33, 2.46, 2.15 | 2.21, 2.38, 2.01 | 35.3 to 31.6 |
| One timerfd wakes the periodic loops | 1.97, 2.12, 1.93 | 1.97, 2.04, 1.86 | 26.8 to 24.0 |
| Steady, acknowledged appends replace heartbeats | 1.97, 2.04, 1.86 | 1.88, 1.93, 1.84 | 24.0 to 23.7 |
| The logs' reports go at multiples of their intervals | 2.08, 1.86, 2.04 | 1.99, 1.85, 1.94 | 24.8 to 23.9 |
| The executor uses the shared timer | 1.93, 1.93, 1.99 | 1.74, 1.78, 1.79 | 24.1 to 18.0 |
| Its probes go at multiples too | 1.74, 1.78, 1.79 | 1.65, 1.67, 1.72 | 18.0 to 17.1 |
| **All of them** | 1.98, 1.96, 2.04 | 1.50, 1.48, 1.51 | 28.0 to 16.9 |

Direct writes save no CPU time alone. They stay because a pass on the reader would otherwise wake a writer.

A reader that runs a pass reads nothing meanwhile. So it runs at most two, and none for 3 s after a message of 1 MiB or a pass
of 20 ms. The first slow pass, such as one that reads a stalled disk, still delays one connection.

Timeouts are unchanged. When a steady log stops appending, one gap between a leader's messages can be two heartbeat intervals.

## Under load

One region of three nodes ran 1,200 transactions a second for 16 s, once for each build. Each missed the latency limits several times over.

| Build | Server µs | Local p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|
| Before | 1,745 | 34 / 125 | 23 / 291 |
| All changes | 1,820 | 35 / 111 | 27 / 257 |
| And submissions wait for the pass that seals | 1,826 | 31 / 106 | 19 / 190 |

So **no gain under load is shown**, and the CPU time was 4% higher. A saturated machine batches by itself, as
[before](one-machine-cpu.md). At 3,000 a second and 1,446 µs, passes were 3.8% of the profile, syncs 4.0%, peer sockets about 4%, and the
scheduler with its monitor 6.7%.

## Dropped

| Attempt | Result |
|---|---|
| Submissions wait for the pass that seals | No gain, above |
| Direct writes of forwarded reads and their replies, 9 nodes at 500 a second | 6,320 against 6,302 µs |
| `O_DIRECT` with `O_DSYNC`, outside the product | 265 to 332 µs of CPU time for a sync against 412 to 500. Not built: it needs a copy of each file's last block, which a purge would have to scrub too |

## Wrong guesses

- That hand-offs between goroutines were the largest cost. Timers caused more than twice as many switches.
- That 40% fewer switches would save 40%. They saved 25%: the system calls and the cold caches of each event remain.

## Roofline, and what would close the gap

An idle cluster now spends 27% in the scheduler, 21% in passes, 13% in socket calls, 10% in syncs and 8% in the executor.

The protocol sets a floor under load. At 15,000 a second, 18 nodes that sync two files every 10 ms at 215 µs spend 52 µs for a
transaction. A read index round every 2 ms on each node is 18,000 messages a second, or 60 µs at 50 µs each. So 30 µs
is out of reach at this rate, and both costs fall in proportion to a higher one.

These are estimates, and none was built:

- Ticking the executor and the read client only while they have work would save a fifth of the idle cost. The executor publishes its
  status and collects versions on each tick, so it first needs a deadline of its own.
- Dormant appends every 100 ms would save a sixth. They would leave too little margin under the subscribers' timeout of 200 ms.
- One probe for each pair of nodes could replace pings, clock probes, distance probes and witness reports, which are nearly half of the reads.
