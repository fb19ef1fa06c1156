# Purging personal values by a deadline

## Problem

An erased value stayed in two places. The personal store was a Pebble instance, which keeps a deleted value until a
compaction rewrites its table: in an earlier measurement, 1,400 scattered deletes rewrote all of a 2 GB store.
And a personal log file was deleted only with its public file, which a cut-off region retains without limit.

## The store

| Option | Verdict |
|---|---|
| Pebble with forced compactions | Not built. 100 erasures a second touch every table within one deadline, so the cost grows with the data |
| Many small stores by subject hash, each rewritten when it has a dead value | Not built. Bounded only if their number grows with the data, and each moving driver would rewrite its cold neighbours every period |
| One key for each subject, and delete the key | The bytes must go; encryption does not count |
| Append-only value files with zeroing in place, and compaction for space | Not built. Compaction moves values, so it must rewrite rows that did not change |
| **Slots of fixed sizes, zeroed in place and reused** | Chosen. Nothing is ever moved |

A row holds the address of its slot, and the lists of free slots are records in the same Pebble batch as the rows. That
removed the second LSM and its two-phase recovery records: a start just zeroes whatever is free. The price is up to 25% of
padding, and files that shrink only when they are empty. It assumes, like SQLite's default, that a torn write does not
damage the bytes of a sector that it does not change.

Entries that replace another go to files of their own, so that the pages which drivers dirty hold few trips.

`BenchmarkPurge`: subjects of five rows, 1,000 erasures and a move of half of the drivers in each checkpoint.

| Subjects | Store | Bytes for each erasure | In pages | Bytes for each move | In pages |
|---|---|---|---|---|---|
| 100,000 | 50 MiB | 512 | 17,100 | 192 | 539 |
| 1,000,000 | 500 MiB | 512 | 20,318 | 192 | 538 |

The page figure approaches its bound of one page for each row, 20,480. It leaves out the update of the rows themselves.

`BenchmarkStore`, one run each on a busy machine, so differences below a third are noise:

| µs | Second LSM | Slots |
|---|---|---|
| Uncached read (one row in six is personal) | 21 | 15 |
| Scan of 10 rows without values | 27 | 32 |
| Scan of 10 rows with values | 57 | 40 |
| Checkpoint, for each row | 4.0 | 4.7 |

So a value costs about 1 µs to read instead of 3.

A first version advanced the store's checkpoint number before the rows were committed. A test that deletes the rows after
the first checkpoint showed that this looks like a crash, and recovery then zeroed live values. The number now advances
after the commit.

The checksum of a slot first covered only the row's key. A scan that spanned two checkpoints then met a slot that the same row
had taken again, and returned the old row without values. It now covers the number of the writing checkpoint too.

On six nodes with the default deadline, 200 transactions and 100 erasures a second for 44 s, the 4,400 erasures were reported
purged after 18 s on average and 24 s at most. A scan of 435 MB then found none of their 38,730 canaries, in 2.4 s.

## The logs

Each group has a purged index beside its snapshot index. Reading a purged entry gives a marker in place of the section,
and the marker replicates like a section, so a follower that catches up knows what it lacks. An executor that meets it takes
a snapshot; one that missed no personal value still catches up from the log.

The age of a batch counts from its seal. `log-retention.md` rejects that for mirrors, which hold only old batches after a cut,
but a home's own log is never behind, and a rule without state survives restarts.

## Knowing that it is done

Following each erased value through the files was never needed: both removals are complete up to some position, so a node
reports one seal. Four refinements came from looking for counterexamples.

- An erasure that waits behind a transaction in doubt would hold that seal for hours, so a report lists such positions as exceptions.
- Progress of the logs is by file, not by index: an entry that a new leader replaced has a higher index than the committed copy of its value.
- A node can report, lose its disk, and copy the value back from a slower peer. So an erasure needs two rounds of reports.
- A table that was just dropped may hold values of the subject that no erasure can reach, so the report waits until its rows are deleted.

## Two replicas down

A log drops personal sections only when two zones have checkpointed them, so with two replicas down erased values were still there after 630 s.

| Option | Verdict |
|---|---|
| Drop them once one replica has checkpointed | Acknowledged live values would be in one zone only |
| Drop them in the zones that have checkpointed | Safe, but leaves the log nodes of the other zones |
| Follow each erasure to its records | Misses values that were overwritten earlier, and references that moved to other rows |
| **Mark and sweep** | Chosen. One scan of the references at the frontier, only while a file is overdue. Its cost was not measured |

A shorter frame at the same offset is valid, so the file is replaced by a rename and no public file changes. A dead value becomes an empty one
instead of leaving its section, because replay counts a reference without a value as damage.

## A node that restarts alone

Such a node never catches up, so it answered no read, and its log kept values whose erasure it had checkpointed. Serving reads before catching up would
weaken the rule for old disks. It now scans its own checkpoint, once execution has stopped and two more checkpoints have followed, and scrubs only the records whose
buckets it owns. An erasure that it has not checkpointed stays, because the node cannot know that its log's tail is committed.

That last sentence was a wrong guess. Each log write stores the commit index, so the node does replay its tail, and a test of an erasure after the checkpoint passed unchanged.
What failed was the condition that execution has stopped: one transaction that waited for a certificate or for another node's rows disabled the whole scrub. The checkpoint
already lists the values that its pending transactions may store, so the scrub now keeps those, and runs at any checkpoint.
