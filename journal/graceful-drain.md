# Draining a node without failing a transaction

## Problem

SIGTERM canceled every call and closed every socket. Commits in flight got 40003, and the other gateways of the region waited
for an election.

## Closing client connections

The PostgreSQL protocol has no "go away" message. A pool learns that a connection is dead only by using it.

| Option | Result |
|---|---|
| Send 57P01 at once to every idle connection, as PostgreSQL's fast shutdown does | Safe, but pools test a connection only after 500 ms (HikariCP) or 1 s (pgx) of idleness, so each recently used one fails a statement. Not built |
| Report a false transaction status, which makes pgx's pool discard the connection | Not built: it is a lie that other drivers would answer with ROLLBACK |
| Accept connections and answer 57P03 | Not built: a TCP load balancer retries a refused connection, but not one that it has already relayed |
| **Close the listener; close connections idle for 1.2 s; after `connection_drain_s`, close the rest between transactions** | In a rolling restart of 6 nodes with 6,362 transactions, pools whose connections live 1 s saw no error. Pools that keep connections saw 57P01 4 times, each for a statement that had not run |

The price of closing the listener is that cancel requests fail during a drain.

The drain must not race with a statement that is arriving. Each connection has one atomic word that numbers its idle periods.
The drain takes a connection by compare-and-swap, and the connection swaps the word before it handles the next message, so exactly one wins.
That costs two uncontended atomic operations for each transaction, and no clock reading.

## Leadership

Longest latency of a client at another gateway of the region, which updates one row in a loop while the leader's node goes away
(3 regions with their round trips, a shared 32-core VM, alternating runs):

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| SIGKILL | 413 ms | 385 ms | 335 ms |
| SIGTERM with a handover | 21 ms | 20 ms | 19 ms |

The handover is that of [slow-leader.md](slow-leader.md), but the successor is the peer with the longest log, since a shorter one
would lose the vote. It comes after the clients have left: if another zone is down, a replica that refuses to lead could leave
their transactions without a leader. When a whole cluster stops at once, a successor may be gone before it wins, and the
leader waits out its 2 s.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Stopping a node

| Step | At most |
|---|---|
| `/healthz` and `/readyz` fail. The SQL port refuses connections, and so cancel requests too. A connection is closed once it has been idle for 1.2 s, after which pools test it before use | `connection_drain_s` (default 5) |
| Every connection is closed as soon as it has no open transaction | 10 s |
| Transactions that are still open are rolled back. A commit that still awaits its outcome gets 40003 | 3 s |
| The logs that the node leads get new leaders | 2 s |
| The region turns to the node's replicas, and other regions to the new leaders | 1 s |
| A checkpoint is written, so that the next start replays little | 10 s |
