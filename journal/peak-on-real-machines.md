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
