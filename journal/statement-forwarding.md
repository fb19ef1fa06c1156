# Forwarding statements to their owner

[Direct reads](direct-reads.md) have since replaced the gateway's side of this design, and the overlap with the read index.

## Problem

A prepared point read cost 200 µs with three nodes a zone and 65 with one, against targets of 40 and 25. The gateway
[fetched rows](remote-reads.md), and the design expected forwarding to close the gap. **It does not, and the target is missed.**

## Conditions

One region ran on 8 cores of a shared 32-core VM, whose other cores had a load average of 50 to 170. Every cost was about twice that of a
quiet machine, and runs in turn differed by a third. So most builds ran **side by side**, and only the figures of one row compare. That fills
the 8 cores: latencies are mostly waits for a processor, and the rates are so low that fixed costs dominate.

## Where the cost is

| Share of a closed-loop point read, 64 clients, `e8ffb94` | 1 node a zone: 138 µs | 3: 404 µs | 6: 857 µs |
|---|---|---|---|
| The session: protocol, SQL, its socket and the poller | 59% | 31% | 24% |
| Goroutines that receive from peers, with their replies | 15% | 29% | 34% |
| Go's scheduler | 15% | 22% | 23% |
| The event loop, with its writes to peers | 2% | 7% | 4% |
| Logs, executor, timers and the rest | 9% | 11% | 15% |

The extra cost is the messages, whatever they carry. With nine gateways, each has seven clients, and a batch only a few reads. A batch needs 3.3
messages for its read index and two for each owner. Each is a write, the wake-up of two threads, and cold caches. I estimate 50 µs on a quiet machine.

With 128 clients on each gateway of one zone, that zone's read costs 83 to 102 µs with three nodes, and 62 to 64 with one.

The reference workload at 1,200 a second sent 19,000 messages a second in 17,800 writes: 38% for read indexes, 25% for statements, 15% for
reconnaissance, 6% for Raft, and 5% each for submissions and batches. Reconnaissance already needs only 1.2 requests for a transaction.

## Design

The planner records the partitions that a `SELECT`'s arguments select. If they are one bucket of another node, the gateway chooses the snapshot and
the erasure barrier as before, and sends them with the statement's descriptor, role, time zone and arguments. Calls and results travel in
the personal part of their messages. The owner compiles the descriptor as a replica does, so a different catalog shows in its fingerprint.

**The owner runs only what is brief and succeeds.** After an error, at a pending version, or beyond 1,024 steps or 64 KiB, the gateway runs
the statement itself on fetched rows. So errors, cancellation, memory budgets, quarantine and restarts need no wire form. The owner checks every
read against its buckets and the snapshot, so a wrong analysis costs only time. Statements with routines, session functions or functions of variable cost are never
forwarded, nor are pipelines and the statements of open transactions.

The goroutine that receives a message runs up to 64 of its statements, as long as they average under 200 µs. Otherwise workers do. The first slow disk read
still delays one connection.

| Server µs, three nodes a zone | Fetching rows, overlapped | Forwarding (`8a60bc4`) |
|---|---|---|
| Point read, 18 clients | 823, 747, 781 | 981, 836, 866 |
| The same, with the forwarding overlapped too | 720, 594, 590 | 748, 621, 600 |
| Point read, 384 clients on one zone | 97, 97, 97 | 96, 97, 94 |
| Ten rows of a partition, 384 clients on one zone | 141 | 127 |
| Three dependent rows, 18 clients | 1,337 | 867 |
| The same with 64 clients, in turn | 543, 566 | 358, 475 |
| Reference workload at 600 a second | 4,522, 4,401, 4,502 | 4,378, 4,319, 4,444 |

So forwarding saves a third where one row leads to the next, 2% of the reference workload, and nothing for a point read.

## Overlapping the read index

The owner can run a statement at its frontier while the index is fetched. The result is released if that frontier covers the snapshot and the
barrier. Without that check, the simulation and `TestForwardedStatementsSeeAcknowledgedChanges` fail.

Under the reference workload, 48% of such statements had to run again. So a gateway overlaps only while fewer than a third of its indexes are ahead of its
frontier (`157dd86`). The rule applies to fetched rows too.

| Server µs | Never | By that rule | Always |
|---|---|---|---|
| Point read, 27 clients, in turn | 594, 634 | 527, 503 | |
| The same side by side | 823, 765, 783 | 788, 740, 775 | |
| With 64 clients | 406, 427, 375 | 346, 415, 424 | |
| Reference workload at 400 a second | 6,375 | 6,492 | |
| At 600 | 4,441 | | 4,588 |
| At 400, 700 and 700 | | 6,433, 3,951, 3,811 | 6,584, 4,047, 3,913 |
| Their reads' p50 / p99 in ms | | 23 / 76, 37 / 125, 70 / 262 | 22 / 108, 33 / 111, 79 / 180 |

A read that holds no pooled state while it waits (`6d034ef`) took 103, 91, 96, 92, 89 and 80 µs with 384 clients, against 107, 90, 100, 96, 93 and 80.

## Dropped

| Attempt | Point read without, µs | With | Other results |
|---|---|---|---|
| One poller reads all peer sockets every 0.5 ms, and an event loop runs their handlers (`29eb87f`) | 918, 792, 749 | 1,133, 906, 843 | Reference workload: 4,814 against 4,351. An interval holds about one message, and adds a timer's wake-up |
| The zone's log replica runs one round for the zone (`29eb87f`) | 433, 413, 404 | 420, 399, 450 | |
| Early reads wait for the start of their round, and share a write with its request (`10d4c94`) | 660, 780, 754, 742, 721, 793 | 680, 740, 730, 813, 718, 799 | 0 to 7% fewer writes. Reference workload: 6,368 against 6,319 |
| Delayed TCP acknowledgements, since a one-way connection answers each message with a packet (`a70115b`) | 905, 845, 804, 652, 802, 720 | 842, 794, 794, 662, 813, 690 | A tenth fewer packets, which might matter on a tunnelled network. Behind a proxy with Nagle's algorithm it could stall messages |
| `GOMAXPROCS=1`, as a bound for a loop that owns every socket and never wakes a second thread | 871, 880, 796 | 762, 703, 659 | Not built: it would hold a processor in a blocking call, ahead of the logs |

## Wrong guesses

- That forwarding is cheaper than fetching one row. Both take two messages, and the owner's SQL engine is as cold as the gateway's.
- That the read index round should always overlap. A busy log seals every 5 to 10 ms, so its frontier is often behind.
- That a tick would batch the peers' messages. At these rates, one that holds two messages already slows a closed-loop client.

## Result and roofline

The later build also has other changes to reads, storage and execution.

| Reference workload at 700 a second | `e8ffb94` | `6d034ef` |
|---|---|---|
| Server µs, one node a zone | 3,073, 3,220, 3,215 | 3,107, 3,142, 3,146 |
| Three nodes a zone | 4,025, 4,082, 4,195 | 4,013, 3,936, 3,962 |
| Their reads' p50 / p99 in ms | 44 / 119, 39 / 116, 27 / 112 | 58 / 171, 67 / 217, 36 / 113 |

Reads became slower on saturated cores, and the cause is not established. At 400 a second they took 17 / 55 ms against 15 / 51.

With N nodes a zone, a gateway's batch needs up to 4 + 2 (N - 1) messages. For three nodes that is 365 µs at 50 each, so the 15 µs between the two targets need 24 reads in
a batch, before any encoding. Seven clients cannot supply them. A gateway that takes 55,000 reads a second, as each of 54 would at the full target, has 110 in a
batch of 2 ms: 3 µs each with three nodes, and 15 with 16. These are estimates. What would close the gap at low rates:

- Clients that connect to a row's owner, or fewer and larger nodes.
- One connection for both directions, so that replies carry the acknowledgements.
- A read index without messages, which takes a lease and so [a clock](batched-sockets.md#a-round-trip-is-necessary).
