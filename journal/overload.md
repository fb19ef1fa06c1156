# Overload: refusing by the time in the queue

## Problem

The [limit on concurrent calls](admission-control.md) lowered the goodput that it was meant to keep. With three regions, each on one core, twice the capacity
got 47% of the peak. The limit fell to 64 while the cores stayed full, a write held its slot through a commit of 120 ms, and a node at its limit lost its direct reads.
A refused connection slept for 250 to 750 ms, so refusals outlasted a burst by 20 s. Separately, 8,000 TLS handshakes shared one queue with the queries, and stalled them for 7 s.

## Choice

The event loop has four classes: peers; admitted work; new requests; handshakes. So the queue of an overloaded node forms in front of the new requests, where its
length is a time that each request knows. Nothing is counted while a request waits for a commit or a peer. The sessions and their memory budget bound those.

| Rule | Why |
|---|---|
| New requests join the admitted work in batches of 2 ms | With strict priorities, the callback that flushes a pass would run after each request |
| A busy worker yields every millisecond | The logs and the executor are goroutines. With a yield only before a batch from a backlog, a commit on saturated nodes took 120 ms instead of 75 |
| A queue stands after 1 s above 50 ms, plus four times the longest stall | A node at 75% needs three times a stall for its backlog. The old rule refused after 1 s whatever had caused the delay |
| A standing queue refuses waits above 20 ms, unless fewer than 64 tasks are behind | The node never idles because of a refusal, and a lone slow client is never refused |
| `BEGIN` and `SET` are never refused | A client that has sent the next statements already would run them outside its block |
| Handshakes run oldest first, on half of the processors, with a fifth of one against other work | They finish in order, and hold nothing while they wait for their clients |

A semaphore for handshakes was not built: 256 silent clients would block every login until a timeout.

## Results

Three regions, each with three nodes on one core, on an otherwise idle 32-core machine. Cells are thousands of statements served a second, in three runs. The second build also has the other changes since the first.

| Offered | `2bd654c9` | `3ab7fa21` |
|---|---|---|
| 17.9, and a process takes 14% of one region's core | 18.0, 18.1, 17.8; refusals in one run | 18.0, 17.9, 17.9; none |
| 29.8, the capacity | 23.7, 26.9, 27.1 | 27.4, 29.6, 27.9 |
| 59.5 | 15.0, 20.5, 24.8 | 28.3, 29.2, 33.4 |
| 119 | 16.2, 18.1, 22.5 | 25.4, 33.5, 30.7 |
| Slowest read during 8,000 handshakes, ms | 5,012; 4,401; 4,314 | 39; 30; 32 |

On a busy machine, 10,000 whole logins at one of three nodes on one core all succeeded, the first after 0.7 s and the last after 15. The slowest read took 252 ms, against 6,245.

## What a client's pool hides

In those runs only 3 to 11% of the excess got 53000. The generator's pools fill, and the delay is spread over the kernel's run queue: 15 to 30 ms at each hop, and 5 ms in the event loop.
Commit `903dcec0` added a saturated node's scheduling delay and lag to each request's wait. In one run on a busy machine it refused two thirds of the excess at 59,500 a second, but served only 15,000 at 119,000, and the pools were still full. So it was dropped.

With a core for each node and pools of 6,900 connections, all of an excess of 17% got 53000, after 30 ms at the median and 86 ms at the 99th percentile, until 0.1 s after the burst.
A refusal costs 20 µs, nearly all in two system calls. At twice the capacity that layout served only about 55% of its peak in two runs, while the generator itself was seconds behind and dropped reads. That case needs a run with separate clients.

## The queue in front of the log

On 126 machines, records waited 500 ms in a serial stage of the leader while no gateway had a queue. Their write sets went stale, and the replays then filled the executors.
So a gateway watches the shortest time from a submission to its position, less half the round trip of a read index. The time to the commit would also count a slow disk, or a wait behind a cross-border transaction.

That signal arrives a whole queue late. So while the queue stands, the gateway bounds its records in flight by Little's law instead of refusing whenever the signal is high.
With a log restricted to 1,600 records a second and 2,500 offered, in one run each:

| | Commits a second | Write p50, ms | Logged as write sets |
|---|---|---|---|
| Without the rule | 1,469 | 3,607 | 76% |
| With it | 1,563 | 119 | 98% |

A gateway sees only its own executor's lag. It refuses nothing for a lagging executor elsewhere, or for a backlog of foreign logs.
