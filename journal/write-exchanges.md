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
