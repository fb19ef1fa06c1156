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
