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

## Change logs

Each node records the buckets that it owns in each era, and a reader changes its sources at a switch, so a move needs no copy of the change log. A drained set would take its changes with it, so it is dropped only once
every slot and continuous backup has consumed them. Refusing to move buckets while there is a consumer was the alternative. A continuous backup is meant to run always, so that would have ruled out growth.

## Checks

| Check | Result |
|---|---|
| Data of `74db538`, from one node a zone to eight and back, at 200 transactions and 1,500 reads a second | All 42 commands succeeded, and all invariants held. The 27 processes shared 20 cores with a load average above 100. From seven nodes a zone on, 1% of the requests were refused, mostly with 53000 |
| The same with data of `e670546`, small pages and a load average of about 80 | No request had an error, and all invariants held. The p99 of reads over the whole run was 89 ms |
| A continuous backup, a full one and a slot during five additions and removals, with kills, a cut and a pause | Restores to three times and to the end were exact prefixes, and the slot missed no row |
| 640 seeds of the simulation with moves, after the fix of F732 | One failed, by a gap in the change log that needs no move (F740) |
| `domicile check` with `add-node` or `interrupt-move`, three runs | Every promise held. Two of the runs preceded the fix of F732 |
| `domicile recover` and `domicile salvage` on a grown region | Both kept all rows. `recover` reported a false divergence ([F734](bugs/bug-f734-recover-adds-up-global-digests.md)) |

A slice that was sized by the zone at its first use crashed a node in `receiveQuarantine` during the first growth to eight nodes. Later code made the same assumption twice within an hour, in the row locks and the change feed.

## Not done

- Spools use only the initial nodes, so a single region that has grown from one node a zone has none.
