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

Both first overlooked that a cross-border record can also lie in an *earlier* era than its batch. The engine then deferred it ([F651](bugs/bug-f651-restarted-node-skips-a-transaction.md)), and the slicer
withheld it from its owner ([F732](bugs/bug-f732-slice-by-the-era-of-the-batch.md)). Either way one replica aborted a committed transaction. The first 80 seeds with moves and two runs of `domicile check` passed with F732, and the next 141 seeds met it twice.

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

## The old owner's purge in a cut

The old owner executes no erasure after the switch, and the step that lets it delete needs the global log ([F730](bugs/bug-f730-cut-delays-the-old-owners-purge.md)). Only the last option was built.

| Option | Verdict |
|---|---|
| Refuse erasures of moved buckets until the move ends | A cut-off region could not erase, and overwritten values would stay anyway |
| The old owner asks the new one which values are live, as the scrub of the logs does | It scans all moved rows in every round of the purge |
| The old owner drops the values, and keeps the shared columns for old snapshots | The backfill of lost values would copy them back from a replica |
| The old owner deletes the rows of its region's home after a minute | Chosen. It reuses the deletion of the last phase, and the rule that a node which has missed a move takes a snapshot |

A restarted destination deletes the rows that its checkpoint awaits, and copies them again. So the source must not go by its own pending transactions alone: each destination reports the spans of its durable checkpoint,
and the source retains those too. It refuses a request for any other row. The rows of transactions in doubt remain ([F731](bugs/bug-f731-rows-in-doubt-at-a-switch.md)).

## The size of a page

The executor does nothing else while it installs a page. At first each home took one page of 2,048 keys in each tick. Now a page has 256 keys, and the next one follows at once, up to eight in a tick over all homes.

Two regions of one node a zone shared 12 cores with the generator, at 2,000 transactions and 15,000 reads a second on 1.1 million rows. One region added a node and removed it again. The table has the p99 of its clients in ms, who were connected to the
first node of each zone, which gave away the rows and took them back. The rest of the machine was busy. Each row is one run, and the last six alternated. No run had an error, and all invariants held.

| Keys in a page | Seconds to add, remove | Reads: before, adding, removing | Local writes: the same |
|---|---|---|---|
| 2,048 | 18, 17 | 4.8, 7.7, 7.3 | 18, 24, 25 |
| 2,048 | 18, 16 | 4.5, 7.6, 8.9 | 17, 29, 33 |
| 2,048 | 18, 17 | 4.6, 9.4, 9.2 | 17, 30, 34 |
| 256 | 24, 21 | 4.6, 5.5, 5.5 | 17, 20, 27. The load ended during the removal |
| 256 | 26, 21 | 7.7, 22.0, 9.2 | 21, 61, 27. A run of CI started meanwhile |
| 2,048 | 18, 17 | 4.9, 9.6, 10.4 | 18, 26, 36 |
| 256 | 24, 20 | 4.5, 5.2, 5.1 | 17, 21, 26 |
| 2,048 | 18, 16 | 4.5, 7.1, 7.3 | 17, 31, 37 |
| 256 | 25, 21 | 4.4, 5.8, 6.5 | 17, 35, 43 |
| 2,048 | 18, 16 | 4.8, 8.5, 10.2 | 18, 28, 35 |

The goal was a rise of at most half. With small pages, reads meet it in three runs of four, and writes do not. I have not found what delays the writes. The checkpoints of the copied rows share one disk with all logs, which is a guess.

## The cost without a move

Two regions of two nodes a zone ran 4,000 transactions a second, on the commits before and after the map. In six pairs on a busy machine, the servers' CPU time for a transaction changed by +13%, 0%, +8%, and then, in the opposite order, by -6%, -2% and -2%.
That is noise. In the profiles, the packages `placement` and `bucketmove` and the lookups of owners took 0.7% together.

## Not done

- A restart of either side repeats that pair's copy, after deleting what it had copied. Resuming needs the deletions since the last page, which storage does not keep.
- A log replica whose executor awaits a snapshot sends undivided batches. It could learn the maps from its peers' status.

The model in `models/bucket_move` was written after the code, and covers the handoff of one row. The simulation covers the eras, with planted defects.
