# Backups

## Problem

A backup needs one position for the whole cluster, but old versions last 60 s and live in memory. Its personal values must stay in their
home and leave it within the purge deadline, and after a restore every region must agree on which are NULL.

## One position

The options were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Pin the versions, as the copy between regions does | Memory grows with the write rate times the duration |
| Copy the rows, then the changes, until they converge | Needs a rate above the write rate, and the position is known only at the end |
| Store the logs after a fuzzy copy | The restore would have to replay them with the old node layout |
| **A Pebble snapshot, plus the rows changed before the position** | Chosen. Versions are pinned for two checkpoints, and the rest costs only disk |

The personal store has no snapshots, since it zeroes slots in place. That looked like an obstacle and is none: a value that has
left the store must leave the backup too, so the export takes values from the newest checkpoint.

## The purge

- A cluster that purges whatever its directory holds would destroy the backup that it is about to restore, because all its values look
  deleted. So a cluster purges only the backups in its registry, and a restore adopts those of its lineage when it ends.
- Rewriting a segment for each dead value needs a lock between three replicas on a shared file system. Zeroing in place is idempotent, so it needs none.
- A zeroed slot and a zero-filled corrupt block look alike. A state byte, synced before the zeros, tells them apart.
- Holding `purged_at` until a running backup ends would break the deadline for long backups. Segments are therefore small, and purged as they appear.

## The restore

Building each node's checkpoint offline would be faster, but each region would need the other homes' lists of purged values, and the new
layout. Transactions get both from the logs. They cost one replay in every zone.

The first plan kept personal index entries in the backup. It fails: an entry and its row are on different nodes and die at different
times, and `DROP INDEX` or an update of a shared indexed column kills the hash while the value lives. The restore rebuilds the index instead.

## Measurements

One run each on a shared 32-core VM, with two regions and 100,000 riders: 1.22 million rows, 217 MB.

| Step | Result |
|---|---|
| Backup at 500 transactions a second, two virtual nodes in a zone | 5.5 s, no failed operation |
| Restore into one node in a zone, with the verification | 10.3 s. The benchmark's own load takes 47 s |
| 50 erasures a second for 25 s on the restored cluster, default deadline | `purged_at` within 38 s in the home that was queried. The backup held 0 of 15,958 erased values, and the old cluster's disks 15,506 |

## Gaps of the purge that were closed with it

- **A returning node that cannot purge its log.** Dropping the personal sections once one replica has checkpointed them would leave one copy
  of acknowledged values. So the log stays, and the node refuses clients for as long as it takes.
- **Copies in late records.** Freezing a node's own point for such a write would deadlock two nodes, each waiting for the other's point to pass
  its record. A report therefore has the point and, separately, a floor that only the confirmation uses. Holding the floor for an open
  transaction would delay every erasure by up to 60 s, so `COMMIT` checks for erasures instead.
- **Dropped columns.** An erasure already clears the dropped fields of its subject, so the gap opens only once the foreign key is dropped too.
  The first test of it passed without the fix: 200 steps of the rewrite were faster than one purge. It now delays the zones.

## Second design: a ledger of erasures

The first purge removed whatever the live row no longer had. It needed no state, and was wrong: a full-row save, or a drill that deleted rows, destroyed
backed-up values. It also ran after the acknowledgement, so killing the region brought erased values back.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| What precedes the acknowledgement | Zeroing the values: it needs every node's index, and two syncs for each segment | One synced append for each backup. The restore filters by it |
| Where the erasures are kept | In the database: it is lost with the region | In the backup's directory, one file for each writer |
| Values overwritten during the export | Keeping them in memory until the scan arrives: erased ones would outlive the deadline | Checkpoints hand them to the export, which writes those rows out of order |
| Drill or successor | Taking over once the old cluster is silent: a drill during an outage would destroy values | The operator says so. A sign of life of the old cluster proves a drill, and otherwise `purged_at` waits |

A table is identified by its first ID, which survives renames and `TRUNCATE`, and by its name only if the backup lacks that ID.

## Subjects and tables that change after a backup

Each case was first reproduced by a test in `backup_subject_test.go`.

| Case | Options | Choice |
|---|---|---|
| A restore of an older backup reuses table IDs, so an erasure removed another table's values from a newer backup | Raise the next ID at the restore: wrong for two clusters restored from one backup, and for a backup that is unreadable at that time | A table has a creation time. An erasure lists its tables by original ID and that time |
| A subject key is declared after the backup, and the row is deleted before the erasure | Search the backup for each erasure: a full read each time | An erasure lists its links. A backup adds those that it lacks, and is indexed again once |
| That table is then dropped, so no erasure lists its link | Keep the link in each backup's registration: it would expire with the backup, but a restore builds the registrations anew | `DROP TABLE` moves the links to the remaining parent's definition. They never expire, and are lost if the subject table is dropped too |
| A deferred erasure leaves `domicile.deferred_calls` before the ledgers have it | Hold the call back: an unreachable backup would keep the live values. List it from its pending erasure: the view would then fail while a cut leaves any erasure in doubt | Left at first; see below |
| A subject's key changes | A relation of former keys. Each entry applies only to backups before the change, whose position a program does not know, and it could never expire | 0A000. Keeping a value under the new key was already 42501 |
| Deleting a row with an owner link dropped a value that no checkpoint had, and the export wrote NULL | Fail the backup: it would then fail under ordinary load | The export observes dropped values until it has read the changed rows. Any other missing value fails it |
| 23505 for a resent erasure acknowledged it | Wait for the ledgers at every duplicate: an unreachable backup would block all resends | A claim stores its transaction's start time, which is the partition of its erasures |

## Deferred erasures

An application learns that a deferred call is done from its other writes as well as from the view, so gating the view would not have been enough. The ledger
entry has to precede the commit. A plain entry would destroy values if the call then failed, so it is *tentative*: a restore applies it, and its own cluster's purge does not.
Once the record can no longer commit, the purge has copied every committed erasure to the ledger, and writes a *settlement*. The price is the option that was rejected
above: an unreachable backup holds the call back.

## Keys that are reused after the restore of an older backup

The options were compared by reasoning.

| Option | Verdict |
|---|---|
| Apply a successor's erasure to a newer backup only for keys of the restored one | A person who signed up in the lost period could never be erased from it |
| Spare the backup whenever the successor has a row with the key | Entering the lost rows again is the usual repair, and their erased values would return |
| Refuse to insert such a key | An application that takes `max(id) + 1` would stop |
| Ask the operator about each key | `purged_at` would wait for a person |
| Advance the sequences, and compare values for the keys that applications choose | Built, and removed. A person who was entered again and then changed their name counted as another subject, so a restore returned their values after `purged_at` |
| **Advance the sequences only** | Chosen. It is exact. A key that an application gives to two subjects erases both, as it does without a restore |

Tables that the first release created after its own restore have no creation time, and can share an identity with another table of a newer backup. That release
restored an older backup only with `--purge-newer`, and then zeroed the values of exactly those tables itself, so no code tells them apart.
