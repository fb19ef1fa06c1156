# The request path's profile

**Nothing below is built.** These are single 8 s runs of one region of nine nodes with 100,000 riders, under `perf`, on 12 Xeon cores that also ran the
generator and the link proxy. The build was `4cd5c8e7` with the fix of F640. No operation failed, but the verify phase did not run.

| Transactions a second | Server cores | µs for one | Local p99, ms | Read p99, ms |
|---|---|---|---|---|
| 7,000 | 5.69 | 812 | 15 | 7 |
| 14,000 | 7.27 | 518 | 37 | 17 |

Both served all reads. Twice the load took 28% more CPU time, so most of the cost belongs to a pass or a wake-up, and not to a request. At the higher
rate no serial stage was over 26% busy, and the report named the machine's CPU. I infer that the reads lost at 30,000 a second on 32 cores have that cause too,
with `--max-connections 6000` turning latency into lost throughput. That was not reproduced.

| Part at 7,000 a second, of 779 sampled µs | µs |
|---|---|
| The write at its gateway. The dry run is 81, with about 22 of previews; the write set 25; allocation, in all parts, 22 | 161 |
| Sending to peers; receiving from them | about 64; 46 |
| Reads at their owners, of which scans are 51 | 97 |
| Go's scheduler and monitor | 66 |
| Replies to reads; beginning reads | 52; 29 |
| The executor's turns | 50 |
| Polling, of which the watchdog's timer is 8 | 48 |

## Next steps

1. A node makes about ten peer writes in each batch of 2 ms. A write's first reads could share those of the direct reads by waiting for the same
   read index. I estimate 45 µs less, and 1 ms more for a write.
2. Serve other nodes' row reads that hit the range cache on the event loop, as statements are. Their workers cost 9 µs, and wake-ups besides.
3. Leave the watchdog's timer running between passes that are close together.
4. Keep a dry run's trace across bounded adds. Programs without a trace run again, for 11 µs.
5. Stage unnamed statements and simple queries. In mode `fresh`, `Parse` waits for the read index in the coroutine before the direct read begins.
