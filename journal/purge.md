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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The deadline

Set `purge_deadline_s` in the cluster file (default 300, at least 10), or `--purge-deadline` of `domicile dev up`. It bounds these intervals:

| Interval | Share of the deadline | Default |
|---|---|---|
| Between checkpoints, whatever `checkpoint_interval_ms` says | At most 1/10 | 10 s |
| Between log segments | 1/20, at most 10 s | 10 s |
| For which logs keep personal sections for a node that is down, whatever `log_retention_s` says | 2/5 | 2 minutes |
| After which an absent node's key is destroyed | 3/5 | 3 minutes |

### Where values are, and how they leave

| Location | Removal |
|---|---|
| `personal/` | The values of one row are in one slot of a file (`storage/personal/slotfile.go`), and are never copied. The checkpoint that replaces the row overwrites the slot with zeros. A start zeroes every unused slot, which completes an interrupted purge |
| `personal-log/` | A file is deleted once its entries are checkpointed (`log/logserver/purge.go`). One that must stay longer is rewritten (`exec/purge/scrub.go`) without its dead values. The public sections stay for as long as another region needs them |
| `personal-log.corrupt-*` | Deleted once the node has the home's log again |
| A snapshot in transit | It has no files of its own. The receiver writes chunks as checkpoints, and the source sends changed rows again |
| Memory | Old versions, open transactions and portals last 60 s. The row cache then zeroes (`exec/shard/versionlog/scrub.go`) their values. Log caches drop an entry with its personal section |

An erasure writes 512 bytes for a subject with five rows, in at most one 4 KiB page for each row, with 100,000 subjects as with
1,000,000. Its rows are also rewritten like any update. To measure it: `go test ./internal/storage -run '^$' -bench Purge`.

### During faults

| Fault | Purge |
|---|---|
| A node or zone is down | The other nodes purge after 2 minutes, and destroy its key after 3. Until then `pending_nodes` names it, and `purged_at` stays NULL |
| Two zones, or two replicas of some rows, are down | The logs keep the live values, as their second copy. The running nodes remove the others after about 3 minutes |
| It returns after more than 2 minutes | It refuses clients with 57P03, and fails `/healthz`, until it has caught up, checkpointed, and deleted or rewritten its old personal log files |
| A node is isolated, or restarts without a quorum | It is treated like one that is down. While it has its key, it replays the part of its log that it knows to be committed, and removes the values that are erased there. For the rows of a node that it cannot reach, it relies on that node's earlier reports (`exec/purge/write_history.go`) |
| The region is cut off | Unaffected |
| A cross-border transaction is in doubt | Unaffected, except for the values that it may still store: its own, and those that it reads from a subject that it writes. An erasure of that subject gets 55P03, or 40003 in about the first second. It then runs at the heal, and is not listed before |
| A transaction or portal is open | Unaffected. It gets 40001 if it reads an erased value, or at `COMMIT` if it has returned one and stores personal values |
| A running write has read the value | `purged_at` waits until the write has ended and its record is purged, since that may hold a copy. While such a record is in doubt, the nodes remove what it has derived from erased values. If it has returned one to its client, it cannot commit, and they remove all of its values. If it has other values, no erasure between its first read and its position is reported as purged |

### Limits

- A node that never returns keeps `purged_at` NULL unless its key is destroyed. Destroy its disk, and start it with an empty one or remove it.
- While two replicas of some rows are down, each node with a log replica scans the home's personal tables every 30 s. If a transaction is in doubt on them, their owners scan their checkpoints of the home instead.
- A node with a log replica keeps its zone's reports in at most 2% of its memory, and in `log/write-reports`. They start after the last lost report or restart of their sender. In the buckets of a transaction in doubt, they end at the oldest such transaction. For other records, its log keeps the erased values of rows of which it reaches no replica.
- Reads, copies and backups take a value that a zone has lost from another zone, until the zone has copied it. If no zone has it, its use and every backup fail with XX001, which names the row or the index, and `domicile.resolve(domicile.ref(column))` is NULL.
- A value that a client read earlier and sends in a later transaction is new data.

### Erasure

```sql
CALL domicile.erase('riders', 'eu', 1);
```

Once it returns, no statement that starts later returns an erased value, in any read mode. An older
interactive transaction that reads or compares one, or a value that it derived from one, gets 40001. The bytes are then purged from the files.

| Case | Result |
|---|---|
| The transaction touches a row of another home | 0A000. An interactive transaction gets it only at `COMMIT` |
| The subject has a row with a `NOT NULL` personal column | It is set to NULL as well, unlike in PostgreSQL. `CREATE TABLE` warns of such a column |
| A table was dropped or truncated, or lost a personal column, before the erasure | An older transaction that reads its personal values gets 40001 |
| A concurrent write transaction returns an erased value, and one of its later statements fails | Its client may get that error in place of the first statement's result |
| A value was passed to `domicile.disclose` | A copy in a shared column, or in the result of an open cursor, stays |
