# The bucket map

## Problem

A bucket's owner was `bucket % N`, for an N that the first start fixed. A default cluster could not grow.

## Where the switch happens

The plan was a map in each region's own log. Other homes' logs can outrun that log, so all nodes would have acknowledged a prepared
move, and held their frontiers until they learned a switch position above them.

The steps of a move are records of the global log instead, and ownership is a function of the era. No engine enters an era that it does not know,
so no log outruns the map, and no frontier is held. Every region also knows the maps of the others, which copies past retention and
`transaction_status` need. The cost is that a cut-off region cannot move buckets, and that no region switches while a home is silent.

Two places saw records before their era:

- The engine routed a record on arrival. One of an unknown era now waits in its encoding. Holding the whole batch would have withheld its certificates.
- A log replica slices by the maps of its own node's executor, and sends a batch of an unknown era undivided. A cross-border record can lie in a later era than
  its batch. So slices go to the destinations too from the start of the copy, and the switch waits until every home has entered that era.

## How the rows travel

Only the first option was built. The others were rejected from reading the code, without measurements.

| Option | Verdict |
|---|---|
| The source sends newest versions, and then the keys that have changed | Chosen. It pins no version and no log, and allows any number of sources and destinations |
| The destination copies a snapshot, and replays the logs as a further writer | The logs and outboxes would have to cover the whole copy. A destination that already owns buckets cannot lag |
| A replica set is cloned from its checkpoint, and each half keeps half of the buckets | It reuses snapshots, but two checkpoints cannot be merged, so a region could not shrink |
| Pages go through the region's log, as in a home transfer | Every row would be synced three more times, on the commit path |

The first sketch stopped the destination's frontier at the switch until the source had finished the old era. That takes a wide-area round trip, and the length
of a cut if a transaction is in doubt, which breaks I6. The missing rows now look like those of a pending span writer, and shrink to the keys that the source's pending transactions declare.

## What else depends on the owner

| Dependency | Rule |
|---|---|
| A guess from the old owner would carry a frontier above the switch, and the resolver would miss the new owner's writes | Its provenance is void, so the record is replayed |
| An old snapshot reads frozen rows, which miss later erasures | The old owner refuses a barrier above the switch. An interactive transaction then confirms each row's values with the new owner |
| A missing outcome counts as an abort | The last page carries the source's outcomes. A node that has seen a batch of an unknown era answers `pending` |
| Regions compare the sums of their nodes' digests | Copied rows change no digest, and a drained set passes its sum to one destination. Restarting the digests would have involved every region |
| A token must cover the deletion of a row that was read as absent | The destination inherits the newest deletion. Making it a tombstone would have failed its older snapshots. The first version ignored one in the read's own era, although a source keeps deleting rows of its other buckets: 1 of 40 seeds found a token below a deletion that its read had seen |
| A copy past retention may cross a switch | Its rows go to the new owners. The first version also gave up the outcomes, and 2 of 20 seeds with a long cut found no region that kept one. The handoff now continues without rows |
| A node may miss a whole move | It takes a snapshot. So no node has two unfinished switches |

## Not done

- A restart of either side repeats that pair's copy, after deleting what it had copied. Resuming needs the deletions since the last page, which storage does not keep.
- The map has one phase for all homes. Deleting the rows of the region's own home separately would keep a cut during the switch from delaying the purge.
- A log replica whose executor awaits a snapshot sends undivided batches. It could learn the maps from its peers' status.

The model in `models/bucket_move` was written after the code, and covers the handoff of one row. The simulation covers the eras, with planted defects.
