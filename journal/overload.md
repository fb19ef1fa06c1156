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
