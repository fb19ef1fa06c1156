# Peer transport

## Problem

Senders are state machines that must never block, peers die and return, and no personal byte may cross
a border.

## Choices

- One connection per ordered pair, on which only the dialer writes. Two nodes never race to set up a
  shared connection, and the link proxy can treat each direction separately.
- A queue accepts any message while it holds less than 32 MiB, so one bound serves both small messages
  and an 80 MiB record. A failed dial drops the queue: the protocols retransmit what is still needed.
- The dialer also blocks in a read, which returns when the peer closes. Otherwise the first batch after a
  restart of the peer would go to the dead connection.
- Write deadlines notice a dead link only once the send buffer is full, so Linux connections also set
  `TCP_USER_TIMEOUT`. No test drops packets, so this is reasoned and not measured.
- The public and the personal part of a received message are separate allocations, so retaining the first
  does not keep the second in memory.

No alternative was built. `BenchmarkSend` measured 0.73 microseconds and one allocation per 200-byte
message over loopback, with 256 in flight, on a shared EPYC VM.

## One connection for both directions

The first choice above was reversed, to halve the descriptors and let replies carry the acknowledgements. Its gain was not measured apart from that of [one event loop](one-event-loop.md).

Concurrent dials are common, because the periodic loops of all nodes fire together. A half-close of the duplicate would have needed support in the link proxy. Instead a node selects a connection only
when it has none, and only the higher node ever changes. So nothing is in flight towards the end that closes.

The proxy had passed the acceptor's bytes without delay, cut or capture. Testing that direction showed that its capture took the preamble for a frame, and so never joined a value that arrived in two reads.
