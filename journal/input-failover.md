# Inputs and outcomes from another zone

## Problem

A writer asked only its own zone's reader for inputs. With one node down for 18 s in the simulation, the slowest
transaction of a surviving gateway took 18.2 s. Reads waited 500 ms each for the dead node, and the outbox grew
without a bound.

## Choices

- **Any replica's inputs.** A writer asks all three replicas of a reader after 100 ms. Intervals of bounded adds
  differ between zones, but an owner executes on the interval that it sent, so it replaces every interval that a writer
  finds ambiguous. The slowest transaction now takes 0.6 to 0.7 s.
- **Subscriptions, with no failure detector.** If another zone delivered a reader's latest inputs first, the writer
  subscribes to both replicas. It stops when its own reader is first again. That also covers a node that is paused or
  replaying, which a heartbeat would call healthy.
- **A second outcome, always.** Results are encoded only by the responder, so they cannot be requested from
  another node later. The replica in the next zone reports too, unless the gateway's node is a writer.
  The CPU cost of the second report was not measured.
- **Retention for all three zones.** A reader keeps inputs until each other writer has checkpointed in every zone. Over
  the size limit two zones suffice, oldest entries first. A silent node is given up on at a quarter of the size at which a
  lagging one is, because three replicas that each lag in another home must not all lose their inputs. That remains
  possible in theory at 256 MiB of lag each.

## Measurements

`TestWipedNodeStallsNobodyAndCatchesUpUnderLoad`: 2 regions, 2 nodes a zone, 100 transactions a second, one node down
for 12 of 20 s. The machine had a load average near 70 on 32 cores, so the figures are noisy.

| Local transactions, ms | p50 | p99 |
|---|---|---|
| Requests only, one run | 11.9 | 179 |
| With subscriptions, two runs | 15.4, 11.5 | 58, 44 |

## Wrong guesses

The first simulation test asserted the highest latency and no unknown outcome. With the second outcome removed it still
passed on two nodes a zone: the node returned through a snapshot, never executed those transactions, and the run ended
before they timed out. The test now also counts submissions with no outcome, and finds 64.

Two reports were not enough either. While the first responder is down, one lost message loses the outcome, and the same
test later found one such submission. Outcome messages are now repeated until they are acknowledged, with one
acknowledgement for each pair of nodes every 100 ms.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Read exchange and the outbox

Only replayed records need this step. If the footprint spans several nodes of a zone, each sends its inputs (`exec/shard/exchange.go`) to those
that write. Each writer executes the whole program and keeps the writes to its own buckets, and one of them
reports the outcome to the gateway. There is no commit protocol, since all compute the same result. For the
same reason a replica in another zone can supply the inputs (`exec/shard/failover.go`) of a node that is down or slow.

A node streams (`exec/shard/stream.go`) a long range of its own rows instead of holding it. A writer pulls (`exec/shard/download.go`) large inputs in
chunks, once it has the memory. Overload has the limits.

Nodes checkpoint independently, so a writer that restarts may need inputs that their sender has long since
overwritten. The sender keeps them in its outbox (`exec/shard/outbox.go`) until every writer, in every
zone, has checkpointed the result.

### While a node is down

Clients of the other gateways see only latency.

| The zone needs from the node | It gets it from |
|---|---|
| Rows for a read | A replica. The first reads wait up to 500 ms, and later ones go there directly until the node answers a probe. So do the reads of a node that answers but is behind the gateway, as with a stalled disk |
| Inputs of a multi-node transaction | Whichever replica delivers first. The first transactions wait 100 to 200 ms, and then the replicas send their inputs unasked |
| The outcome of a transaction | Its replicas, which always report it too. All repeat it for up to 3 s, until the gateway acknowledges it |

The other nodes retain what the node needs to replay the logs, up to these limits. Past a limit it returns
through a snapshot. A limit applies only while both of its replicas keep checkpointing.

| Retained | Until |
|---|---|
| Log batches | 2 minutes or 1 GiB after two zones have checkpointed them (Retention) |
| Inputs, in each peer's memory and checkpoint | They exceed 64 MiB and the node has been silent for 3 s, or they exceed 256 MiB |

If two replicas of the same buckets are down, nothing is discarded, and a peer stops executing at 512 MiB of inputs.
