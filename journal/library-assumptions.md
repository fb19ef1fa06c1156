# Five wrong assumptions about Raft and Pebble

A review compared the code with the sources of Raft v3.7.0 and Pebble v2.1.7.

## Opening a damaged store deleted its tables

Pebble takes a missing manifest marker for a new store, and an invalid manifest record for the end of the manifest. It then deletes
the tables that nothing lists. The personal store's stamp noticed that, but only afterwards.

`storage.openRows` now opens the rows read-only, compares their checkpoint number with the stamp, and only then opens them for writing.
The review named one path, and there were three: the start, the fingerprint for the cluster ID, and `AcceptValueLoss`. The last had no
number to compare with, because discarding the values overwrote it. The stamp now keeps the number beside a flag.

Validating the manifest's records was rejected: a damaged last record looks like the torn write of a crash. The cost is one more read of the manifest at each start.
The tests flip a bit at 100 offsets of the manifest, with and without the stamp, and remove each marker. They all failed before.

## Ingestion had no backpressure

With compactions blocked, 120 commits made 119 sublevels. A commit now waits at 40. The executor already pauses its logs when a checkpoint is overdue, and
admission control already reacts to that pause, so no second signal was added. Compactions may use a quarter of the cores, and at least two, while they are behind.

The first version waited for the event `CompactionEnd`, and hung under ENOSPC: after a failure Pebble excludes that key range for a while, and
only the next ingestion schedules another compaction. The commit therefore waits only while a compaction runs. While compactions fail, the bound does not hold.

## `Campaign` read the whole unapplied log

A replica now campaigns only once it has applied its committed entries. It could not serve as a leader before that anyway.
In the test, a restarted replica used to be a pre-candidate with 4 of 32 entries applied.

## Snapshot chunks stayed uncompressed

A flag for snapshot chunks would have missed sorted bulk loads, which also go straight to the last level. So `Commit` compresses any batch whose key range holds no stored
entry, at the cost of one seek. Two older tests relied on an uncompressed first checkpoint, and now ask for that or write random bytes. Pebble may keep 8,192 tables open instead of 1,000.
Chunks of 2 MiB still become one table each, which is too many for terabytes.

## Tables have format v4

Disabling columnar blocks forces it, whatever the format version. Footers have no checksum, and MinLZ is unavailable. A comment in `lsm.go` says so.
Columnar blocks were [slower](checkpoint-storage.md) for this workload, so the format stays.
