# The link proxy's timing and CPU cost

## Problem

A local cluster needs one-way delays from 0.5 ms to 150 ms, accurate to about 0.1 ms, on 1,260
connections (36 nodes) that carry about 100,000 small writes a second. Commit latency inside a region
is a few of the 0.5 ms hops, so an error there distorts every local figure.

## Measurements

A shared 32-core EPYC VM, with a load average of 6 to 20 from other work.
`go test -run '^$' -bench . ./internal/tools/linkproxy`. "Excess" is the time from the sender's write to the
kernel's receive timestamp at the destination, minus the configured delay. CPU figures include
opening the 1,260 connections.

A Go timer alone is unusable: `time.Sleep(500µs)` takes 1.12 ms in an idle process. So the proxy runs
its own epoll loops, each with a timerfd. A design with goroutines for each connection was not built.

0.5 ms delay, 128-byte messages, range of three runs:

| Variant | Median excess at 200/s | Median excess at 100,000/s | p99 at 100,000/s | Cores at 100,000/s |
|---|---|---|---|---|
| 1 loop, delay from the read (one run) | | 11,097 µs | 24 ms | 1.2 |
| 4 loops, delay from the read | 214 to 285 µs | 58 to 185 µs | 0.9 to 3.2 ms | 2.6 to 2.8 |
| 8 loops, delay from the read | 198 to 268 µs | 58 to 161 µs | 1.0 to 4.6 ms | 3.4 to 3.6 |
| 8 loops, delay from the kernel's timestamp | 95 to 105 µs | 11 to 14 µs | 0.8 to 1.2 ms | 3.5 to 3.6 |
| **4 loops, delay from the kernel's timestamp** | 87 to 104 µs | 8 to 10 µs | 0.8 to 1.2 ms | 2.6 |

The last two rows also assign streams to loops by source instead of by destination. That was not
measured separately: the benchmark's traffic is uniform.

With 8 loops and a 75 ms delay, the median excess was 172 µs at 200/s and 18 µs at 100,000/s. One link
carried 0.9 to 1.3 GB/s at 0.5 ms, and 400 MB/s at 150 ms, where the 64 MiB queue is the limit.

## Choice

One loop for every 8 cores, and delays that start at the `SO_TIMESTAMPNS` arrival time.

## Wrong guesses

- That timerfd was enough. Waking an idle virtual core costs about 100 µs, and a message needs two
  wakeups: one to read and one to write. The arrival timestamp removes the first from the error.
- That more loops would cut the tail. With timestamps they only add a core of wakeups.
- That a message would cost about 10 µs. It costs 26 µs, and `perf` puts 89% of that in system calls,
  mostly the loopback TCP transmit path. The ACK that each read triggers is 22%. Delayed ACKs were
  not tried, because a sender with a full congestion window would then stall for 40 ms. The way to
  lower the cost is for nodes to make fewer, larger writes.
- That timing a write and a read in the benchmark measured the proxy. It showed an excess of 492 µs at
  75 ms, which included the wakeup of the benchmark's own receiver.

## Cuts

A cut drops the queued bytes and stops polling both sockets, so that nodes see no error and no end of
stream, and senders eventually block. The heal closes those connections, since they have lost bytes.
Holding the bytes and delivering them after the heal would also keep streams intact, but would never
exercise message loss.

## The runtime's share

Under load, Go's monitor thread took 11% of the proxy's time, the collector 4% and growing the queues 3%. Timer slack, which a timerfd ignores,
`GOGC=1000` and reusing an emptied queue were measured together, on 18 idle nodes, side by side on an overloaded VM:
0.52, 0.57 and 0.59 cores before, and 0.42, 0.46 and 0.48 after.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Round trips

`--rtt zalenta` adds nothing within a zone, 1 ms between zones, and these round trips in ms, half in
each direction:

| | us | in | br | jp | au |
|---|---|---|---|---|---|
| in | | | 300 | 150 | 170 |
| br | | | | 270 | 300 |
| jp | | | | | 150 |

The proxy queues at most 64 MiB for a link, and 1 GiB in all plus 256 KiB for each link. Past that, it
stops reading from the sender. [Its journal entry](link-proxy.md) has its own delay and CPU cost.

### The directory

| Path | Content |
|---|---|
| `config.json` | The nodes' configuration. Regenerated by `up` and `start` |
| `settings.json`, `nodes.json`, `processes.json` | The saved flags, the added and removed nodes, and the identity of each process |
| `sync-delays.json` | The delays of `slow-disk`. The nodes find it through `DOMICILE_SYNC_DELAYS_FILE` |
| `data/NAME/`, `logs/NAME.log` | A node's data and its output. The proxy writes `logs/proxy.log` |
| `capture/`, `security/`, `backups/` | See `--capture`, `--secure` and `--backup-dir` |

`cluster.json` is replaced atomically whenever a process starts or exits. `pid` is 0 for a stopped node.

```json
{"nodes": [{
  "name": "eu-a-1", "region": "eu", "zone": "eu-a",
  "sql_url": "postgres://domicile@127.0.0.1:6400/domicile?sslmode=disable",
  "http_url": "http://127.0.0.1:6409",
  "data_dir": "/tmp/rides/data/eu-a-1", "log_file": "/tmp/rides/logs/eu-a-1.log", "pid": 4242
}]}
```

Go programs get the same commands from `internal/tools/devcluster`, and tests from
`internal/tools/devcluster/devtest`.
