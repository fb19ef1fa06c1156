# Reading the rows of other nodes

## Problem

A prepared point read cost 239 µs with three nodes a zone, and 69 with one. Each remote row was a message, a wake-up of
the peer's writer, a wake-up of a read server and a reply. Statements that write read such rows one round trip at a time,
so a 50,000-row `UPDATE` took 9.1 s against 0.5.

All figures below are from one region of three nodes a zone, on a shared 32-core machine with a load average of 110 to
190. The variants ran alternately. CPU figures include the idle cost of the nodes, which dominates at these rates.

## Row requests, not statements

The design forwards a statement on one partition whole. That was built [only later](statement-forwarding.md). Every read of the
reference workload needs one point read or one page, so a row request is already one round trip. Forwarding would move the
same execution to the owner, and add a second statement cache and a wire form for roles, settings, errors and
cancellation. It would help a statement that reads several dependent rows of one partition.

## Batches

The sessions of one event-loop pass queue their requests, and a callback behind them sends one message to each owner. The
callback is a task of the loop, not a hook for an empty queue, because a session that blocks would otherwise hold back the
others' requests. The owner answers from memory on the receiving goroutine. Scans, storage reads and waits move to other
goroutines, 16 reads at a time.

| Server µs for one point read | Before | Batches | And previews | And direct writes |
|---|---|---|---|---|
| `BenchmarkPaths`, 64 clients on 9 gateways | 411, 477, 377 | 417, 416, 400 | 420, 437, 405 | 388, 386, 384 |
| The same on one gateway | 282, 246, 250 | 238, 229, 241 | 227, 212, 251 | 220, 243, 241 |
| 128 clients on one gateway: its zone's profiles | 125, 121, 104 | 124, 128, 106 | 123, 110, 99 | 122, 106, 106 |
| Of which the two owners | 32, 29, 22 | 26, 29, 20 | 25, 19, 15 | 27, 18, 19 |

The last two columns also have other changes to the logs. The gains are small and near the noise. I expected more, but
the transport already coalesced the writes of a busy gateway, and a gateway with seven clients has little to batch.

**The target of 40 µs is not shown.** With 128 clients, a message carried 16 reads, and the remote path took about 15 µs of
each read's 112 in the zone: 5.3 to queue it and wait, 1.6 to send, 4.6 at the owner, and 3.1 for replies. The socket reads
and wake-ups that receive the messages come on top. The roofline is two writes and two wake-ups for each owner and tick,
divided by the batch, so the cost depends on the rate of each gateway. A longer tick, or clients that connect to the
owner, would close the gap at low rates.

## Overlapping the read index

The first remote read of a statement goes out with the read index round, and the owner serves it at its frontier. The page
is used only if the snapshot is exactly there and the erasure barrier no higher. Otherwise the read is repeated.

| | One after the other | Overlapped |
|---|---|---|
| Only reads, 32 clients, 1 ms between zones: latency in ms | 7.8, 8.2, 9.2 | 7.0, 8.1, 7.5 |
| Server µs | 354, 375, 351 | 305, 352, 341 |
| Only reads, 64 clients, no delay: server µs | 220, 243, 241 | 229, 227, 234 |
| Reference workload at 600 a second: median read in ms | 21, 21, 16 | 13, 13, 6 |
| p99 in ms | 104, 97, 336 | 74, 53, 26 |
| Server µs for a transaction with its reads | 5,097, 4,785, 5,968 | 5,595, 5,226, 7,295 |
| Thousands of read messages | 36, 37, 40 | 45, 46, 51 |

This is a trade. A seal often falls between the two answers, so there are a quarter more messages, and at a rate too low
for batches they cost 9 to 22% more CPU. It was kept for its latency, which a busy machine probably exaggerates, and
is now used [only while repeats are rare](statement-forwarding.md#overlapping-the-read-index).

## Previews

Keys that follow from the arguments could come from static analysis, or from templates learned from earlier runs.
Foreign keys, upserts, cascades, joins and personal indexes would then each need prefetching code of their own. Instead the
gateway runs a *preview* when a read misses: a fork of the transaction that takes every row not yet fetched to be absent,
and lists the remote reads that follow. They are fetched together, and the real execution continues. It uses a page only
for the same span and position, so a wrong preview costs only time.

The reconnaissance of a routine previews at its first miss, and other executions at the fourth. The window grows with the
work done so far, which bounds the waste under a `LIMIT`. `UPDATE` and `DELETE` also read each scanned row again, only to
declare it. They no longer do.

| | Before | After |
|---|---|---|
| `UPDATE` of 20,000 rows, ms | 10,169, 11,178, 7,401 | 316, 300, 627 |
| `COPY` of 5,000 rows with a foreign key, ms | 2,530, 2,903, 3,190 | 394, 362, 325 |
| `INSERT ... ON CONFLICT` of 5,000 rows, ms | 2,878, 2,482, 2,451 | 152, 170, 204 |

| A routine on three rows, 16 clients | Preview at the fourth miss | At the first |
|---|---|---|
| Messages for each call | 0.76, 0.81, 0.83 | 0.30, 0.28, 0.29 |
| Server µs | 1,573, 1,649, 1,751 | 1,319, 1,309, 1,393 |
| Latency in ms | 14.5, 17.5, 19.5 | 15.1, 13.7, 16.5 |

Wrong guess: the test's message counts were 25 times too high at first, and I blamed the window. Test clusters replay each
resolved record to verify it, and those reads were counted too.

These still take a round trip for each row: a chain in which each key comes from the previous row, a scan of all nodes
for each row, the server's internal statements, and identity keys in an interactive transaction while other sessions draw
from the sequence.

## Overlapping a write's era confirmation

A write waited for the read index, and only then read its rows. In a sharded zone, a single statement without session functions now does both at once, and starts again if the index has a later era.
With one node a zone the reads are local, so an earlier dry run would only be staler. The simulation asserts the overlap. Its gain was not measured by itself; the wait that it hides averaged 1.9 ms.

- The existing end-to-end test of a lagging gateway still passed with the restart removed, so `TestWriteOfALaggingGatewayIsNotSubmittedInItsProvisionalEra` was added.
- The tester found that the discarded run consumed the idempotency key. If the function no longer wrote in the later era, the next write had no key, and its resend committed twice. The restart now returns the key.
- The round trip for keys that a write assumed absent stays. Previews already fetch those that follow from the arguments, and the others, such as index entries, depend on the rows.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### A read

A position that is higher than necessary would wait for another region's log. So the
first home that is read sets it (`frontend/gateway/snapshot.go`), and a later home may force a restart. The
session's token advances only to the newest version examined and the last DDL below the position, so reading old rows delays no later read.

In mode `fresh` the position is at least the *read index* (`exec/readclient/read_index.go`): a seal that
covers everything that the region has acknowledged, whichever homes are read. It takes one round trip to the log replicas of two
zones, which all requests of one batch of sockets share.
In a zone of more than six nodes, groups of up to eight gateways share the rounds of one delegate (`exec/readclient/delegation.go`).
Rounds and reads bypass a node that is much slower than its replicas, and a late read is hedged to another zone.

A brief `SELECT` on one partition that is a whole transaction is a *direct read* (`frontend/gateway/direct_read.go`). The gateway encodes
its arguments, and adds it to the group (`frontend/gateway/read_group.go`) that waits for the same read index. The group then sends one
message to each owner. The owner (`frontend/forwarding/server.go`) waits until its log has reached the snapshot, runs the statement once, and
returns `DataRow` messages, which the gateway copies to its client. After an error, at a pending version, or beyond 1,024 steps or 64 KiB, the read is
declined, and the gateway runs it as a transaction.

A transaction's reads of other nodes' rows share round trips:

| Mechanism | Effect |
|---|---|
| Batches (`exec/readclient/batch.go`) | The sessions of one pass of the event loop send one message to each owner |
| Prefetch (`frontend/gateway/prefetch.go`) | A scan asks all nodes of the zone at once, and an index scan fetches the rows of 64 entries together, or 1,024 in a long scan of a write |
| Previews (`frontend/gateway/preview.go`) | A fork of the transaction takes unfetched rows to be absent, and lists the reads that follow, which are then fetched together. A wrong preview costs only time |
