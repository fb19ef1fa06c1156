# The exchanges of a local write

## Problem

On 126 machines at 120,000 transactions a second, a local write took 65 ms over links of 2 ms while half of the cores were idle. It made about five exchanges in turn,
and of a commit's 19 messages, 8.5 fetched or confirmed rows. From a follower's zone it crossed zones six times. Both changes below need cluster version 6.

## The leader confirms the era

A write fetched a read index to learn of acknowledged DDL ([F047](bugs/bug-f047-lagging-gateway-leak.md)). Now its record names the era in which it was bound, and the leader compares that with the batch's `SchemaEra`.
A batch that takes the record is sealed after the call began, so its era covers all that the region had acknowledged.

| Question | Choice |
|---|---|
| Is the resolver's check of the era enough? | No. It logs the program of a stale record, and the mirrors would export its arguments (I4). The leader drops the record |
| How does the gateway learn of the drop? | From any batch with a higher `SchemaEra`, since no later one can take the record. It needs no message, and no timeout |
| The leader's node lacks the era | It holds the record. A drop would be no proof, since a resent copy could be taken later |
| A constant stream of `setval` or DDL | The retry fetches a read index and names no era, so no write starves |
| Other homes, the global log, erasures, session functions, errors of the dry run | They still wait for a read index |

A write in the first 300 ms after its region has lost its quorum now ends with 40003, where the missing read index gave it 55R01.

## The leader's node confirms the rows

| Option | Messages a second, with G gateways, H owners and a pass each τ | Decision |
|---|---|---|
| Each gateway asks another zone, [as before](read-confirmation.md) | 6·G·H/τ | It stays for cross-border records, and for write sets of more than 64 pages |
| The gateway asks both replicas in each round of its dry run | The same, for each round | It saves a round trip, but no message |
| The record is logged unconfirmed, and a later batch confirms it | The same, and one to the leader | It hides the round trip, but changes the log's format and delays every installation by a batch |
| The owner asks its replica, which tells the leader | 12·H/τ | It also confirms the reads of previews and of failed attempts, and the leader must match them with records |
| **The checksums travel with the record, and the leader's node asks** | At most 27,000, for any G and H up to 22 | Chosen |

The node asks the owners of its own zone, unless one of them has served the page or is slow. So a write crosses zones four times from every zone. The reads go through the read client, with its hedges and failover.
A record without a confirmation loses its write set, and is replayed. After each round the node pauses for 75 µs a message, which bounds its cost without a measurement of its load.

### One gate was too few

I had estimated 2 µs a record on the leader's node. A microbenchmark gave 3.3, and on separate machines it was 7, all on the event loop that also serves that node's clients and the read indexes.
With India's 30 machines, a record spent 21 ms in the gate at 38,000 a second. At 62,000 it spent 516 ms, its reads went stale, and gateways resent records that the gate then confirmed again. That made the run on 126 machines worse than before the change.

| Change | Effect |
|---|---|
| From 5,000 records a second in the region, each group of five gateways uses the gate of another node, in the leader's zone unless that is its own | A gate has at most a sixth of the records with ten nodes a zone. The leader gets plain records from six sockets instead of 29. It costs a hop inside a zone |
| Rounds of 48 records or more run on a goroutine | The loop keeps only the replies, about a third of the work |
| A record that is resent after 500 ms goes to the leader without its write set | A duplicate costs a lookup of its ID |
| A gateway probes a gate whose record has waited for 40 ms, and leaves one that is slow or has lost a record | A dead gate delays its writes by less than 200 ms in the simulation |
| A gateway keeps relaying for 10 s after a busy window of 100 ms | Before, one stalled window sent the next burst to the leader's gate, which got 19,900 records a second at 93,000 offered |

With the first four changes, India held 66,000 records a second, with a p50 of 71 ms. In that run, 1.2% of the commits had no write set without any pending write. The simulation showed a cause:
after each global write, a gateway gave up the write set if an owner was already in the next era. Now only a row that was written in that era ends it, and the second replica's barrier stays in the gateway's era.

## Written keys join the next fetch

A write set needs a read of each key that was written without one, such as an index entry, and those took a round trip after the dry run. Now the keys that have been written so far, and those that a preview writes,
travel with the next fetch. The figures are from `TestCostOfRequestsAtTheirGateway`, with four nodes a zone, and include the pools for an attempt's observations, reads and preview.

| | Round trips for rows, before; after | kB allocated, before; after |
|---|---|---|
| `request_trip` | 1.9; 1.6 | 25.3; 15.9 |
| `complete_trip` | 2.9; 2.4 | 30.4; 19.4 |
| `start_trip` | 0.9; 0.9 | 11.7; 9.7 |
| An `INSERT` with a foreign key and an index | 1.9; 1.0 | 11.6; 8.9 |

The aim of one round trip is missed for the two routines, since a trip names its driver, and the driver's row its index entry. Remembering a statement's keys cannot shorten that chain. It could only replace the preview, which is 4% of a write's
time at its gateway. The rest of that profile is flat too: allocation takes 15%, encoding the record 11%, and the second run that a bounded add needs 9%.

## Measurements

The reference workload ran on one region with zones 1 ms apart, on an otherwise idle 32-core machine. One cluster ran all variants in the order of the rows, through switches that the history keeps
(`scripts/exchange-experiment` there). The cells have three runs. The first run of 18 nodes was slower in every variant.

| 9 nodes at 500 a second | Write p50, ms | Read p50, ms |
|---|---|---|
| Neither check at the leader | 6.7, 6.2, 6.1 | 2.5, 2.3, 2.3 |
| The era at the leader | 6.4, 6.2, 6.0 | 2.5, 2.4, 2.3 |
| And the rows | 5.7, 5.5, 5.4 | 2.4, 2.4, 2.4 |
| And the bound for reads beside their index | 5.6, 5.8, 5.4 | 2.2, 2.2, 2.1 |

| 18 nodes at 15,000 a second | Write p50, ms | Read p50, ms | Server µs | Peer writes for a commit |
|---|---|---|---|---|
| Neither check at the leader | 29.7, 23.2, 21.8 | 10.5, 7.5, 7.0 | 1,202, 1,129, 1,127 | 10.9, 12.1, 12.5 |
| The era at the leader | 26.5, 22.7, 22.2 | 8.9, 7.3, 7.2 | 1,132, 1,125, 1,123 | 11.5, 12.4, 12.5 |
| And the rows | 23.0, 20.4, 21.1 | 7.1, 6.1, 6.3 | 1,088, 1,093, 1,097 | 10.3, 10.9, 10.9 |
| And the bound for reads beside their index | 22.3, 19.3, 20.9 | 5.8, 4.9, 5.3 | 1,078, 1,068, 1,103 | 10.1, 10.6, 10.5 |
| Instead, no reads of index entries | 21.3, 18.9, 20.8 | 6.6, 5.6, 6.4 | 1,064, 1,069, 1,071 | 10.2, 10.8, 10.4 |

The era's check gains nothing by itself, since its read index overlapped the confirmation of the rows. Without it, that index would now be on the critical path.

In a later run of 18 nodes, the controller had chosen seals of 10 ms. Of a write's 23.7 ms, 17.4 passed between its submission and its outcome, and the gate's mean was 3.7.

Busy machines also made the read client probe without a result, 0.36 times for a commit on 126 machines. Now each round that finds no late member doubles the interval for a suspect that still answers, up to 400 ms.

## Not built

| Idea | Why not |
|---|---|
| A read travels beside its index round | The bound above sends it at the gateway's frontier and never repeats it, so it returns stale rows. A safe form needs every slice to list the buckets that its batch writes, and the cross-border records by their positions. At 120,000 records a second, 7 ms of writes touch about 40% of the 4,096 buckets, so it would be off at the peak, and cost CPU time there. Its gain elsewhere is at most 0.25 ms at light load and 1.3 ms under load |
| No reads of index entries | It saves a round trip and 2% in one region. But each of 18 zones would then read the superseded entry, from disk on large data |
| Sessions' messages inside a region share one write in each interval | With 2 ms, a commit on 18 nodes at 15,000 a second took 5.8 peer writes instead of 10.9, but 1,069 µs instead of 1,065, and its p50 rose by 1 ms. With 1 ms on 9 saturated nodes, it took 1.0 instead of 2.0, and 644 to 706 µs instead of 661 to 691. Two of the three runs lacked CPU time at their host. Writes over a real network may cost more than these over loopback |
| A follower commits once it and the leader have synced | [The model](../models/early_commit/model_test.go) loses an acknowledged entry. The leader syncs, returns with an old disk, and learns from both followers that they lack the entry. Then its delayed messages make one follower commit, while it elects the other. The model holds if a follower durably ignores a term's announcements after a rejoin query, but it lacks the rejoin with one reply. The gain is half a round trip in two zones of three |
