# The peak on real machines

## Question 1: what limits one region?

One 32-core machine, which also runs the generator, saturates at about 30,000 transactions a second with their reads. The largest region must serve 120,000.
The stage benchmarks show that a zone applies 400,000 a second and that a log commits 250,000. They cannot show how the request path behaves with 18 gateways,
or what saturates first above 30,000. On `74db538`, 18 machines of 8 cores topped out at 53,000 with two thirds of their cores idle.

So: which rate does one region hold on 18 machines of 8 cores, and what is its bottleneck? That is the smallest layout that can hold 120,000 at the measured
520 µs beside its generators and tunnels, and it is the layout of the earlier measurement.

**Answer**, on `25b616a`, with TLS, 1,200,000 riders and single runs of 15 s. The invariants held after all four. The cluster cost 42 core-hours.

| Offered a second | Completed | Reads | Server µs | Server cores | Generator cores | Stolen cores | Local p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|---|---|---|---|---|
| 30,000 | 30,249 | 229,000 | 1,220 | 37 | 9 | 19 | 32 / 603 | 13 / 3,295 |
| 60,000 | 59,977 | 420,000 | 1,012 | 61 | 18 | 10 | 121 / 3,721 | 405 / 8,733 |
| 90,000 | 74,447 | 395,000 | 930 | 69 | 20 | 9 | 1,500 / 4,010 | 5,546 / 10,093 |
| 120,000 | 74,376 | 357,000 | 897 | 67 | 24 | 16 | 2,609 / 4,575 | 9,298 / 10,289 |

- The limit is now CPU and no longer waiting: at 90,000 the median machine was 20% idle, and the log's leader waited for more cores than it used. No serial stage was over 65% busy.
- The estimate of 520 µs was wrong by a factor of two. It came from three nodes a zone without TLS, on a faster processor. The tunnels and the kernel took another quarter of each machine.
- The p99 at 30,000 is mostly the generator's wait for connections. Its pools were sized for the 10 ms limit, and opened four TLS connections at a time. `--network-allowance` now sizes them for the 50 ms that the method adds on such machines.
- The load took 4.5 minutes, and I lost two attempts to my own timeouts. I first blamed sequential reads in multi-row inserts, 38 for each statement. Those were the duplicates of a resumed load; a new insert needs 2 to 12.
  The likelier cause is conflicts in the personal index's 65,536 buckets, with 1,800 riders in flight in transactions of 25. Several drivers now insert 5 at a time.

## Question 2: do six regions keep their promises under load and faults?

By those costs the peak needs over 850 of the 1,024 permitted cores with perfect balance, and India's step is missed, so a full-size run would only repeat that answer.
What one machine cannot show is six regions above about 15,000 a second: whether mirrors, verdicts and each zone's copies keep up at several times that, and what a zone's power loss,
a slow region and a cut of 60 s then do to uninvolved work. The smallest layout with sharded zones in all regions, sized by their traffic, has 48 machines.

**Answer**, on `9bc6481`, with TLS, 1,500,000 riders and single runs. Zones had 3, 3, 4, 2, 2 and 2 machines in eu, us, in, br, jp and au. The cluster cost 115 core-hours.
**The invariants were not checked.** One driver missed a start time, which made the first histories incomplete, and the last check read across the delayed links and hit my timeout.

| Offered a second | Completed | Reads | Server µs | Stolen cores | Local p50 / p99, ms | Read p50 / p99, ms | Cross-border p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| 40,000 | 40,028 | 300,000 | 2,123 | 65 | 30 / 243 | 11 / 143 | 306 / 1,241 |
| 80,000, with growing lag | 77,910 | 583,000 | 1,574 | 58 | 50 / 939 | 18 / 366 | 346 / 1,535 |

The hosts withheld a sixth of all cores, and up to 63% of one machine. Each run's bottleneck was the machine with the most stolen time, while the median machine was 36 to 45% idle.
An added transaction cost about 1,000 µs, and the rest is fixed. A run of 270 s at 40,000 then had the faults. Latencies are those of work that does not involve the faulty region.

| Fault | Local p99, ms | Read p99, ms | The region itself |
|---|---|---|---|
| None | 262 | 139 | |
| Zone eu-c loses power for 25 s | 198 to 283 | 119 to 153 | 267 lost connections, and no other error |
| br is 800 ms slower for 30 s | 131 | 81 | Its lag rose to 5.9 s, and 58% of its cross-border writes got 55R01 or 40003 |
| jp is cut for 60 s | 114 to 142 | 64 to 77 | It kept committing local work, and had caught up 30 s after the heal |

Every running node had purged through a time at most 30 s old, or 67 s in the region that lacked a zone.
Leaders handed over 210 times in 15 minutes, mostly because they "often stall".

The slow region's lag is not the mirror's window, which grows to 64 MiB. A guess is the kernel: a socket's send buffer stops at 4 MiB, and BBR keeps its old round trip for 10 s.
The same buffer would cap India's log on its way to Brazil near 13 MB/s, and the peak needs 20. The local link proxy cannot show either, because it ends each TCP connection on the loopback.

## Question 3: which rate do the permitted 1,024 cores hold?

Since question 2, three ceilings of a busy log were removed, cross-border positions allow for jitter, and the deployment raises the TCP buffers. All of them matter only above about 100,000 a second,
which 48 machines cannot reach. Open are the highest rate of the permitted size, whether anything but CPU limits it, whether the buffers help the slow region, and the invariants after faults.
The log's consumer needs five nodes a zone in every region at the peak, so the layout is 8, 8, 10, 6, 5 and 5 a zone, or 126 machines. The load and the check run without delays, to keep it short.

**Answer**, on `11f8c68`, with TLS, 1,500,000 riders and single runs. The load took 74 s. **All ten invariants held after the three runs**, faults and overload included. The cluster cost 262 core-hours.
The check was killed for lack of memory at first, and passed with `GOMEMLIMIT=19GiB`. Some of these machines had an older processor than those of questions 1 and 2.

| Offered a second | Completed | Reads | Server µs | Server cores | Stolen cores | Local p50 / p99, ms | Read p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| 120,000 for 230 s, with the faults | 118,096 | 890,000 | 2,249 | 266 | 32 | 58 / 256 | 26 / 188 |
| 200,000 for 15 s | 127,313 | 1,245,000 | 3,162 | 403 | 68 | 167 / 11,125 | 52 / 10,068 |
| 400,000 for 15 s | 81,044 | 937,000 | 5,426 | 440 | 32 | 6,754 / 14,352 | 8,155 / 12,476 |

I expected CPU to be the limit near 200,000, and that was wrong: the median machine was still 34% idle. The limit was the serial log consumer, which was 100% busy on in-c-8, and already 68% at 120,000.
Of its time there, 28% answered other nodes' requests for missing inputs, with a lookup in every chunk of the outbox, and 27% was the tick, which visits every pending transaction.
Both grow with the backlog, so a node that falls behind slows its peers, and goodput falls as the load rises. The stage benchmark omits the other zones, so it has no such requests.

| Fault at 120,000 | Uninvolved local p99, ms | Read p99, ms | The region itself |
|---|---|---|---|
| None | 272 | 147 | |
| Zone eu-c loses power for 17 s | 267 | 183 | 667 lost connections; its local p99 was 237 ms |
| br is 800 ms slower for 30 s | 187 | 128 | Its lag rose to 9 s, and 56% of its cross-border writes got 55R01 or 40003 |
| jp is cut for 60 s | 180 | 114 | It kept committing during the cut. **In the 55 s after the heal its lag stayed at 65 s, and its own clients' median rose to 8 to 10 s** |

jp had caught up by the next run, once the load had paused. The larger TCP buffers did not help the slow region, so that guess was wrong or incomplete. They stay, for the arithmetic of the peak.
Rates between 120,000 and 200,000 were not tried.

## Question 4: does the index of the outbox end the collapse?

`be534f2` removes the 28%, but [F780](bugs/bug-f780-catch-up-collapses.md) did not appear on one machine or at 40,000 on 48, so nothing smaller can test it. The same layout repeats only the cut at 120,000,
with a profile of the region that catches up, and then 200,000.

**No answer, for 214 core-hours.** The load, which had taken 74 s, was a little over half done at my timeout of 200 s. I had queued all steps at once so that the cluster would never idle,
and none of them checked that the load had finished. So the drivers waited, and the cut hit an idle cluster. I did not borrow the machines again. F780 stays open, and its fix is not verified at scale.
The code is probably not why the load was slow: 45 nodes on one machine load in 19.6, 20.9 and 22.4 s on `11f8c68`, and in 20.9, 20.9 and 14.9 s on `9367301`.
The hosts withheld 98 cores from that cluster even while it was idle. Next time, end the run when a step fails.

## Is the slow region's lag caused by BBR?

A region that became 800 ms slower lagged by 9 s, of which the mirror's window explains 1.2 s. One machine cannot test the rest, because the link proxy ends each TCP connection on the loopback.
So: does a plain TCP stream at a constant rate fall behind when its round trip grows from 300 to 1,100 ms, under BBR and under CUBIC? Four pairs of two-core machines answer that at India's two rates.

**Answer**, with 64 MiB buffers and one run each. The figures are the highest delay of the stream in seconds, of which 0.55 is the link's. The cluster cost 0.5 core-hours.

| Control; MB/s | Before the change | 15 s after it | 50 s after it |
|---|---|---|---|
| BBR; 10 | 0.2 | 0.6, with 2.9 once in 15 s | The same |
| BBR; 32 | 0.2 | 7.6 | 19.2 |
| CUBIC; 10 | 2.1 | 7.5 | 26.2 |
| CUBIC; 32 | 12.3 | 24.7 | 55.1 |

- The guess that CUBIC would do better was wrong: it did not reach either rate. So the deployment now selects BBR, which many distributions do not default to.
- BBR adapted to the longer round trip at once at 10 MB/s. Its periodic stall of two round trips fits its probe of the minimum round trip, so one connection cannot hold a lag of 1.5 s there.
- One connection carried about 22 MB/s at 1.1 s. The 9 s of the earlier run fit that limit only together with the mirror's outdated window. Several connections for each mirror would lift both limits, and are untried.
- A new connection needs 6 to 12 s to reach these rates, which adds to the catch-up after a cut.

## Does a region return from a cut at 120,000, and what limits the rate now?

The quarantine now ends with its roots, pending work has a bound, and a local write makes fewer exchanges. On one machine the collapse no longer reproduces, but that has 4,500 transactions a second and three nodes a zone.
Open are the catch-up of a 60 s backlog at 120,000 a second under load, the cost of a cut to the other regions, the highest rate, and the rate of loading. The layout is that of the collapse: 126 machines.

Prediction from 32 cores: the region is current 30 to 60 s after the heal. A transaction costs about 2,000 µs at 120,000. India's leader limits the rate near 200,000.

**Answer**, on `75b8cf08`, with TLS, 2,400,000 riders and single runs. **All ten invariants held** after the three runs, which the check over six machines showed in 75 s. The cluster cost 190 core-hours.

| Offered a second | Completed | Server µs | Local p50 / p99, ms | Replayed | Median machine idle |
|---|---|---|---|---|---|
| 120,000 for 30 s | 119,834 | 2,496 | 73 / 3,871 | 8.3% | 44% |
| 120,000 for 150 s, with jp cut off for 60 | 116,701 | 2,409 | 74 / 6,963 | 8.3% | 47% |
| 200,000 for 20 s | 75,132 | 5,460 | 5,083 / 15,122 | 27% | 32% |

- **The collapse is gone.** jp served its own rows throughout, at a p99 of 130 to 300 ms after the heal, with under 10,000 pending transactions on a node. The cut did not raise the others' p99.
- The prediction of the catch-up was wrong. It ran at 2.2 times the live rate, after 15 s without progress, so 14 nodes were 10 s behind after 70 s. One stayed 46 s behind.
- **A regression hid everything else:** whole regions had a p99 of 4 to 10 s at times, and India replayed 15% of its commits. I first blamed a hot row that the leader did not know, and read the code of repairs for nothing.
  The clients' timelines could not tell a slow stage from slow single transactions, because their pools queue.

### Where a local write waits

So a build with timers in each stage ran India alone, on 30 machines beside 9 of Australia, for 19 core-hours.

| India's records a second | In the leader's confirmation gate, mean ms | In its sequencer's queue | From submission to commit | Local commits replayed |
|---|---|---|---|---|
| 38,000 | 21 | 9 | 49 | 1.6% |
| 62,000 offered | 516 | 34 | 562 | 20% |

The gate, which had just taken over the confirmation of rows from the gateways, was one serial stage with a limit of 55,000 records a second, on a machine with two idle cores. No counter showed it.
Its delay made reads stale, and the replays followed from that. Moving an exchange to the leader had won on one machine, where no home exceeds 30,000 a second.

While the gate kept up, the local replays were: 0.65% without a write set, although no read had met a pending write; 0.5% that had read the changed fare; and 0.45% whose repair missed the budget of 2 ms, which one batch in ten did.
A quarter of the cross-border records were replayed, nearly all for a stale `cities` row.

### What limits India once the gates are spread?

The same layout, with 12 machines for Australia and three times the riders, shows whether the gates now scale, and what comes next.
On `81a465df`, for 28 core-hours, with single runs of 15 s:

| India's records a second | Local p50 / p99, ms | Replayed | In a gate, mean ms | `log_validation` busy |
|---|---|---|---|---|
| 40,000 | 35 / 65 on the median machine | | 7 to 16 | |
| 66,000 | 71 / 271 | 5.9% | 10 to 47 | 57% |
| 93,000 offered, 79,000 served | 744 / 3,885 | 31% | 920 on the leader, to which the gateways fell back | 73% |

At 66,000 the hot row did matter: 650 repairs a second missed their budget, the busiest city became unknown, and 2,300 of its readers a second were replayed.
Whether a longer budget helps needs this rate in one home, so one more such cluster switches between both budgets every 8 s.
That leader was a slower machine, and the cluster cost 25 core-hours. Each cell is one period at 64,000 records a second.

| Budget | Local write sets that were replayed, % | From submission to commit, mean ms |
|---|---|---|
| 2 ms | 5.1; 9.7; 12.5; 8.6 | 92; 145; 162; 134 |
| The seal interval, 10 ms | 4.6; 2.3; 4.8; 7.1; 6.5 | 159; 113; 161; 189; 148 |

The longer budget nearly halves the replays, which every zone pays for, and costs this home about 15% in latency. It stays. With either, the leader's validation was saturated: it sealed 47 to 93 batches a second instead of 100.
Repairs must overlap the next batch before one home can pass about 70,000 records a second.

## Which rate do 126 machines hold with spread gates?

Since the first run the gates are spread, the catch-up is paced at four times the live rate, mirror leaders stay during it, and writes are refused by their delay in the log. This run has the 8,000,000 riders that a counted run needs.
It repeats the cut, adds a region that is 800 ms slower, and then raises the rate. Prediction: 200,000 hold at about 1,900 µs, India's validation ends that near 230,000, and jp is current after 30 s.

**Answer**, on `d20fae68`, with TLS and single runs in this order. **All ten invariants held** after the six runs. The cluster cost about 500 core-hours. I wasted 100 of them: I queued the load beside the start, it gave up after 3 s, and I noticed six minutes later.

| Offered a second | Completed | Reads | Server µs | Local p50 / p99, ms | The same on the median machine | Read p50 / p99, ms | Replayed |
|---|---|---|---|---|---|---|---|
| 120,000 for 30 s | 117,723 | 893,000 | 2,377 | 57 / 308 | 57 / 162 | 23 / 466 | 2.9% |
| 120,000 for 150 s, with jp cut off for 60 | 116,792 | 891,000 | 2,209 | 56 / 380 | 49 / 158 | 23 / 306 | 3.1% |
| 200,000 for 60 s | 177,641 | 1,390,000 | 1,926 | 85 / 905 | 61 / 239 | 34 / 2,769 | 5.0% |
| 180,000 for 60 s | 139,887 | 1,245,000 | 2,517 | 92 / 7,590 | 96 / 1,997 | 38 / 10,052 | 13% |
| 120,000 for 45 s, with br 800 ms slower for 35 | 114,370 | 896,000 | 2,364 | 67 / 903 | 58 / 181 | 29 / 5,157 | 4.3% |
| 280,000 for 25 s | 107,538 | 1,167,000 | 4,119 | 487 / 10,699 | 543 / 5,988 | 1,424 / 10,297 | 21% |

**These are not clean runs.** The hosts withheld 8 to 13% of all cores, and up to 5.3 of one machine's 8. One driver missed the start of every run, seven that of the run at 200,000, and two that at 180,000. Whether slow logins or starved machines caused that is open.
So 189,000 were really offered at 200,000. Those drivers sent nothing and wrote no history, so the check used a throwaway build of the same commit that accepts a missing history.

- **jp was current 60 s after the heal**, where I had predicted 30. The others had jp's backlog after 35 s. Its local p99 was 63 to 136 ms before the cut, 64 to 128 during it, and 64 to 447 while it caught up. No node of it had over 10,100 pending transactions.
  The other regions' local p99 was 283 to 430 ms before the cut, and 301 to 678 during it.
- The slow region's lag peaked at 3.8 s, where it had been 9. The aim is 1.5.
- **200,000 did not hold.** The cost was as predicted, but India refused 8,600 writes a second, with its leader's validation 78% busy. The lower rate that followed did worse: starved nodes fell 10 to 35 s behind, their stale reads were replayed, and the replays delayed them further.
- **Overload still lowers the throughput**, unlike on one machine. Admission measures the delay in the log, and not that of a zone's slowest node.
- The load took 151 s on half of the machines, 167 on 90% and 177 on the last. That is 45,000 riders a second, twice the earlier rate.

Where the machines' time went, with the first 90% by local p99 against the last 10%:

| Rate | Machines | Node, % | Driver | Withheld | Idle | Other | Why they were last |
|---|---|---|---|---|---|---|---|
| 120,000 | First 90% | 28 | 4 | 12 | 42 | 14 | |
| | Last 10% | 29 | 5 | 25 | 31 | 10 | Starved by their hosts, or in a zone with such a node |
| 200,000 | First 90% | 34 | 6 | 9 | 36 | 14 | |
| | Last 10% | 35 | 8 | 8 | 36 | 14 | All in India: its leader, and one log consumer at 94% |
| 280,000 | First 90% | 46 | 7 | 8 | 27 | 12 | |
| | Last 10% | 48 | 8 | 6 | 25 | 13 | Eleven of twelve in the EU, which had a starved node |

At 200,000 a local commit waited 49 ms on half of the machines, 184 on 90% and 343 on the last. The log consumer was 35%, 50% and 94% busy, and a third of all cores were idle. So serial stages and the slowest node of a zone limit the rate, and not the sum of the cores.
Next are repairs that overlap the next batch, logged outcomes in place of replays, and moving buckets and leaders off a starved node.

## What did those changes cost on one machine?

`2bd654c9` and `50577d6d` ran in turn on 32 cores, three times each. The host disturbed the first pair, so the cells list the other two. Both builds served the same rates.

| Workload | Server µs before | After | Latency, ms |
|---|---|---|---|
| 500 a second | 5,190; 5,236 | 7,901; 7,025 | Write p50 9.2 before; 6.0 and 5.8 after |
| One region, 9 nodes, 25,000 a second | 727; 780 | 763; 749 | p50 32 and 34 before; 37 and 31 after |
| `ledger`, 5,000 a second | 1,650; 1,691 | 2,074; 1,937 | p99 187 before; 183 after |
| `tpcc` | 5,708; 5,671 | 6,364; 5,893 | |
| `hot-account` | 497; 484 | 596; 576 | p50 12.4 before; 9.7 after |
| `transfers` | 1,055; 1,008 | 1,103; 1,113 | |
| `fulfillment` | 6,396; 6,061 | 7,065; 7,152 | |

So a transaction costs the same near capacity, and 4 to 50% more where cores are spare. The likely cause is the shorter seal interval that spare cores now allow, which buys the lower latency. No run isolated it.
