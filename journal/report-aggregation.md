# Aggregating the periodic reports

## Problem

Shard status, purge reports and checkpoint notices went from every node of a region to every other, twice a second. Purge reports also kept a ping going on each path.
Link pings and clock probes visited the nodes of each zone in turn, and 18 nodes asked all others for digests. So each node held two connections with nearly every other,
and 144 nodes exceeded the link proxy's 20,000 descriptors.

## Options

| Option | Result |
|---|---|
| An aggregator computes the minimum of its zone | Not built. The purge names each pending node and counts two rounds of each, and the outbox needs each writer's notice. All three protocols would need a new argument |
| One aggregator for each zone, and a receiver asks a silent origin directly | Not built. Every failure leaves a gap of 1.6 s, against a version retention of 3 s, and a staggered start becomes all-to-all |
| Each node sends to one aggregator in every zone, which passes the reports on unread | Chosen. Two aggregators can fail without a gap. It costs three copies of each report |

Bytes still grow with the region, although messages do not.

The purge's second round guards against a node that reports, loses its disk and copies an unpurged peer. A repeated or late report would defeat it. So a recipient takes each bundle once,
in order, and within 1.5 s by the nodes' clocks. It tells the origin of a bundle that it refuses, which then reports directly. A wrong clock thus costs only messages.

Pings and clock probes now stay with one node of each zone while it answers. Digests cross a border at the first node of a large zone, without which the zone has no sum anyway.

## Starting 288 nodes

**The goal of comparing 18 and 288 idle nodes is missed.** All 288 processes now start on a 32-core machine, but they saturate it, and `dev up` timed out before the last zone served.
In single runs on a busy machine, a node sent 993 messages a second among 18, 886 among 36, and 735 among 72. It used 82, 65 and 60 ms of CPU time a second, since fewer nodes hold logs.
At 60 ms, 288 nodes need 17 cores without the proxy. `scripts/measure-idle` repeats the measurement, and a test of the routers alone compares the counts of 18 and 288 nodes.

The descriptors were only one of the obstacles:

| Obstacle | Change |
|---|---|
| 4N + 1 ports exceed the promised 1,000 | A large cluster's nodes listen on a second loopback address |
| Each new connection waited for the mutex of a busy proxy loop, and the control port timed out at 72 nodes | The loop adopts them from a list |
| All nodes call each other for the cluster ID: 83,000 connections at once | Each node bounds its calls to each zone |
| The proxy dropped what it had no descriptor for, and the first ID needs an answer from every node at once | It leaves the excess in the kernel's queues |
| A slow start makes nodes try peers that they never need again: 75 sockets for each of 72 nodes | Idle connections close |

## Wrong guesses

- That one bound on a node's calls would do. Its slots had to expire after a second, or a cut would delay the calls inside the region, and then 56,000 connections queued at the proxy.
- That the all-to-all messages were the idle cost of a small cluster. Of the 993 messages a second of each of 18 nodes, they are 8. Raft has 374, and its distance probes 223.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Links between nodes

Two nodes share one connection (`net/transport/peer.go`), which is dialed for the first message and closed after 15 to 30 s without any. Its reader is a task of the
same event loop, and runs before the sessions. So do brief passes of the log server and short turns (`exec/executor/loop_turns.go`) of the executor. The messages that they
queue for one peer share a write, as do those of the sessions. A message can take a detour (`net/relay/router.go`) around a cut link.

Twice a second, each node reports its oldest snapshot, its checkpoint and its purge to all nodes of its region. From four nodes a zone, those reports go through one
aggregator (`net/relay/aggregation.go`) in each of the three zones. Any one of them suffices, and the next node replaces one that fails. Each report is delivered at most once, and only within 1.5 s.
