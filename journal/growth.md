# Adding and draining replica sets

## Problem

The virtual nodes were fixed at the first start ([membership](membership.md)), so a node that joined a default cluster got no rows.
With a bucket map, a region still needs replica sets to move buckets to. About twenty packages had copied the node list at their start, and
records in every log name their origin by node ID.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| IDs of added nodes | Allocation in the global log: a second history that a record's reader must have reached | A function of region, zone and index. Any ID has a location before anyone has heard of its set |
| Which sets can go | Any: the index would no longer be a position in the zone's list | Only the last. A drained set in the middle idles, and the next added node takes it |
| How nodes learn a size | An acknowledged announcement, which a dead node would block | The placement, which precedes later messages on each connection. A node that hears from a source after it has sent rows knows the destination, so no purge omits that |
| The target of a move | A stored map of 4,096 entries, with a coordinator's state | Bucket counts as a function of the placement. Nothing has to be resumed |
| Holders of keys, witnesses, shares of the backups' purge | Spread over the current nodes: they would change while a key's owner is down | The initial nodes |
| Weights for sets that share a process | They move buckets after each of the three additions of a round | Equal weights |

The leader may have an old map, and dropping a set that owns buckets would lose them. So it asks the three nodes of that set, in exchanges that carry its placement.

## The share of the logs

The logs count as 512 buckets. That is an estimate from the CPU budget, not a measurement: 50 µs of a transaction for the logs, beside about 450 µs
that follow the buckets. A region of its initial size keeps equal counts, because otherwise a first start or an upgrade would move rows unasked.

## Scrubbing the logs

A log replica empties a value once the owner of its bucket shows that no row has it. After a switch, that evidence can be wrong in three ways: the new owner's
checkpoint precedes the switch, its write reports lack the writes of the old owner, or the old owner has deleted the rows during the scrub. Each would
empty a live value, and the scrub now disregards all three.

## Open work

- `executor.receiveQuarantine` indexes a slice that has an earlier zone size. It crashed one node during growth from one node a zone to eight, on data of `74db538`.
  The invariants held. Other slices that are sized by the zone need a review.
- `TestMemberVerbsChangeASecureCluster` does not expect the column `BUCKETS`.
- Backups, salvage and recovery follow the bucket map, but no test runs them during a move, and none runs the last two after one.
- Spools use only the initial nodes, so a single region that has grown from one node a zone has none.
- The latency of other nodes' clients has not been measured on an idle machine.
- `docs/architecture.md` must describe added replica sets.
