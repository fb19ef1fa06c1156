# Write sets across eras, and copied references

## The problem

A census of the reference workload at 400,000 transactions a second, in simulated time, found 5.35% of the records replayed. Every zone pays for each of those.
A change of one fare opens an era, and the resolver rejected every read set of an earlier era: 2.9%. `complete_trip` copies `card_token` from the rider to a charge, and no write set was offered for a copy: 0.94%.

## Eras

| Option | Verdict |
|---|---|
| The read set lists its global keys, and the leader compares both snapshots | Exact, but it allocates for each transaction, and needs the older snapshot |
| The leader runs the program again in the new era | That is a repair for every record in flight, within a budget of 2 ms. The rows of the new era are also unconfirmed |
| **A filter of 64 bits** | Chosen. A key or a scanned relation sets one bit, and each snapshot knows the last era that changed each bit. A false positive costs a replay |

Any change of a system relation invalidates every read set, since a program reads the catalog without the store. The rules that are easy to miss:

- The resolver used to clear its relations at each era, and a missing relation means "not written". It now removes only those whose last write precedes its oldest seal.
- The *frontier* can be in an earlier era than the catalog that the program saw. A truncation changes rows without a write in the log, so no system relation may have changed since the frontier's era either.
- A dry run's trace skips the global reads, so it carries their bits itself.
- A restored history lacks the keys that were deleted before its oldest era, so that era counts as a change of everything.

The simulation catches a gateway that omits its bits (`IgnoreGlobalReads`).

The first version gated only the new field. A leader then accepted an unchanged era below cluster version 6, and the rolling upgrade found that an earlier gateway asserts the era.

## Copied references

An owner loads the values of every row that a write set replaces. So a write set may copy a reference from another written row of the same bucket, if it has at most 32 keys.
A salvage finds some stored values only under their key, so it also tries the other written keys of such a record.

A cross-border `complete_trip` at the driver's gateway still needs a replay for the rider's token, and so does a cross-border record with a stale `cities` row.

## Measurements

Both changes together against their parent, on an otherwise idle 32-core machine: six regions of three nodes at 15,000 a second, with 100,000 riders, in three alternating runs of 10 s.

| | Replayed, % | Server µs for a transaction |
|---|---|---|
| Before | 5.37; 5.00; 4.95 | 1,210; 1,145; 1,132 |
| After | 1.32; 1.32; 1.32 | 1,130; 1,113; 1,114 |

Latencies did not change. With one node a zone a replay exchanges no inputs, so larger zones gain more.
