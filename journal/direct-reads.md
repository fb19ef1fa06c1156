# Direct reads

## Problem

A read cost about 75 µs against a budget of 40. A [forwarded statement](statement-forwarding.md) built a snapshot, a result and a portal's rows at
its gateway, and a transaction, a workspace and another result at its owner. If it overlapped its read index, it often ran twice.
**The budget is still missed.**

## Design

The gateway encodes the call, and hands it to the group that waits for the same read index. The owner runs the compiled plan on a store without a
workspace, and writes `DataRow` messages. Anything but a brief success is declined, and `Execute` then gives the result or the error. That was 0.2 to 0.5%
of the reference workload's reads in one region, and 0.7% in six.

| Question | Choice | Alternatives, compared by reasoning |
|---|---|---|
| Who gets the read index? | The gateway, before it forwards. The owner then waits for its log | If the owner did, one gateway's batch would start a round on every node of the zone. Overlapping and validating afterwards needs as many messages as running twice. The price is one round trip inside the zone |
| Which statements? | All whose arguments fix one partition. Those that compute nothing also get a flat plan | A flat plan alone would have left filters, aggregates and dependent joins to a second forwarding path |
| Where does a read of the gateway's own rows run? | In its session's poll | In the group's callback, one disk read would stall all of the group's reads |
| Does the owner know the statement by a number? | No: each request has its text, so any replica can take a hedge | The lookup takes 0.2 µs |

The overlapped reads of [rows](remote-reads.md#overlapping-the-read-index) and statements are deleted, as is forwarding inside `Execute`.

## Measurements

One region of nine nodes ran the reference workload on 12 cores of a shared VM, with 150,000 riders and 3,000 connections. The invariants held.
**These are single runs**, because the cores were rarely free. The host stole up to 1.1 cores in those shown, and up to 5.4 in others, which are omitted.

| Build | Transactions a second | Server µs for one with its reads | µs for a read in SQL at its owner | And in the shard |
|---|---|---|---|---|
| `fa981a3`, before | 6,000 | 1,272 | | |
| With direct reads (`da600d6` on that commit) | 6,000 | 1,178 | 9.0 | 11.7 |
| With the flat plan, and others' changes to logs and executors | 6,000 | 1,197 | 6.4 | 12.7 |
| With [the staged pass](event-loop.md), and a warmup of 10 s instead of 4 | 8,000 | 943 | 3.9 | 10.7 |

The last two columns are from profiles. So the flat plan's gain is below the noise of a whole run. Alone, with hot caches:

| `BenchmarkRemoteScan`: ten rows with personal values as text, in turn | µs | Allocations |
|---|---|---|
| Operators | 16.2, 16.4, 13.9 | 21 |
| Flat plan | 12.5, 10.3, 11.2 | 0 |

With 64 closed-loop clients on nine gateways, three alternating runs of the first two builds overlapped on every path, since messages dominate there:

| Server µs | Before | Direct reads |
|---|---|---|
| Prepared point read | 175, 214, 165 | 163, 150, 222 |
| With a literal | 158, 195, 153 | 193, 154, 203 |
| Index scan of ten rows on several nodes, which lost its overlap | 323, 386, 351 | 375, 339, 472 |
| Interactive transaction | 756, 1,144, 921 | 1,178, 714, 1,008 |

## What remains

The profile of the last row of the first table, in µs for a read:

| Part | µs |
|---|---|
| The reply's system call | 11 |
| The shard and its storage | 11 |
| SQL at the owner | 4 |
| Parsing the request, encoding the call, statistics | 6 |
| The read's share of polling, the event loop and peer messages, estimated | 15 to 20 |

A point read takes 6 µs in its plan and the shard, and a scan of ten rows 41. So the fifth of the reads that scan take more than all others. No function has a tenth of a scan:
it searches a cached page, the keys written since the checkpoint and the deleted spans, and reads the personal store with a system call. A point read of cached shared columns
allocates nothing beyond its share of the messages. Personal values and rows from storage are copied, and a scan allocates its cursors.

## Routing

`domicile.bucket_map` lists each node's buckets, so clients need not change when a map replaces `bucket % N`. `pgxroute` probes through a connection of its own,
because a full pool would otherwise look like a failed node.

| `BenchmarkRouting`: point reads of 64 clients on one zone of three nodes, in turn | Server µs |
|---|---|
| Any gateway | 75, 93, 68 |
| The row's owner | 53, 59, 48 |

With `domicile bench --route-reads`, the reference workload forwarded no statement and kept its invariants. Its one run had 4.5 stolen cores, so its gain is not measured.

## Wrong guesses

- That the tree of closures was a large part of a point read. It already allocated nothing. The objects around it cost more, and the flat plan gains mostly on scans.
- That a point read which needs no personal value reads none. It loaded them for the row cache. Now only one in seven does, which still caches hot rows soon.

## Not built

Local reads in six regions have a p99.9 of about 150 ms, the longest one-way delay. I infer that they [wait for a pending cross-border row](batched-sockets.md). Reading below
that row would return no outdated value, but an acknowledged write may follow it through a read-write dependency. That is the anomaly of [fresh foreign reads](fresh-foreign-reads.md).

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Routing

A client that connects to the partition's owner saves a round trip between nodes. The Go package pgxroute (`pgxroute/router.go`) does so with a `pgxpool.Pool` for each node:

```go
router, err := pgxroute.New(ctx, poolConfig)
defer router.Close()
err = router.SelectPool("eu", riderID).
	QueryRow(ctx, "SELECT name FROM riders WHERE home = $1 AND id = $2", "eu", riderID).Scan(&name)
```

It prefers the zone of the first host in `poolConfig` that answers. It checks the nodes every second, and replaces one that fails by its replica in another
zone; until then, statements on that node fail as they would without routing. It reads the map again every ten seconds. Every node serves every statement,
so an outdated map costs only time. Clients must be able to reach each node's `sql_address`, or else everything goes to the hosts in `poolConfig`.
Connections do not share a session token, so keep the read mode `fresh` or pass the token on.

Other clients can use two views, which every role may read:

| View | Rows |
|---|---|
| `domicile.homes (home, bucket_offset)` | One for each home |
| `domicile.bucket_map (version, zone, is_local_zone, node, sql_address, buckets)` | One for each node of this region that stores rows. Each zone has every bucket once. `version` grows when buckets move. `sql_address` is NULL if the cluster file of the answering node lacks that node. A transaction that writes gets 0A000 |

A partition's bucket is `(XXH64(element) + bucket_offset) % 4096`, with seed 0. The element encodes the partition value:

| Type | Element |
|---|---|
| An integer `v` | Let `n` be the number of bytes that `v` needs, or `-v - 1` if `v` is negative; 0 needs none. The byte `0x20 + n`, or `0x1F - n` if `v` is negative, and then the low `n` bytes of `v`, highest first |
| `text`, `varchar`, `bytea`, `uuid` | The byte `0x40`, the value's bytes with `00 FF` for each zero byte, and `00 01` |
