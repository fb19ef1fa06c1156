# Backup format 4: encrypted rows, conversion and late subject keys

## Problem

Formats 1 to 3 hold plaintext, and the purge overwrote values in place. It had to decide, for each erasure and backup, which rows were the subject's.
[Holders](erasure-holders.md) replace that inference: a backup binds each row to its holders once, by encrypting it under their secrets.
This entry covers the writing, the restore, and the two cases in which a backup is rewritten.

## Finding the owner of a row

A card and its rider are in different buckets, and so on different nodes. A slow export cannot read the other node at its position, because versions last 60 s.

| Option | Result |
|---|---|
| Each node writes an index of its holders for the others | Not needed: the key store lists the backups of each entry, so it is that index |
| Each node registers the owners of its own rows | Not built: every node would rewrite every shard |
| Each node registers its own buckets, and looks up the others after a barrier | Chosen |

The key store does not say who owns an owner. Only rows of such nested owners go to temporary subject segments. A composite foreign key with a NULL column can name an owner without a row,
which no node has registered. The writer then registers holder zero.

A row stores its targets, and no secret IDs: authentication detects a wrong secret. A row with references and no ciphertext is erased. A missing secret is always an error.

## Rewrites

A conversion and a re-encryption share one mechanism. They write segments under a random prefix, verify them, and commit by linking `manifest.GENERATION`. Manifests are never deleted, so a
stalled writer cannot commit later. A lease only avoids duplicate work.

The design acknowledges erasures once a conversion has registered its holders. Here they wait for the commit. Otherwise a restore of the plaintext would need both ledgers, and a
second attempt could choose another holder than the one already erased. With the earlier mark, `TestConversionSurvivesAKillAtEachStep` fails. The cost is a longer time of 40003.
A conversion does not resume: a kill repeats it. Two backups of `74db538` with 800,000 rows each converted correctly under six kills of the whole region.

## What failed

- Every node but the first lost its last rows: a refactoring dropped the flush at the end of a span. The tests with two nodes per zone caught it.
- The heartbeat of a backup ended with the node's export. A small region finished early, and the purge abandoned its part a minute later.
- Holder rows sort before all tables, so a throttled backup spent its first minutes on them. They are now exempt from the rate limit.
- The files of killed conversions stayed until a commit, so a full volume could never recover. Deleting them is safe only once their writer cannot commit, so a writer creates its manifest file first,
  and the deletion starts with that.
- A cluster that restored a plaintext backup had holder zero for a reused key. Its original then converted the backup, erased the later subject (also zero), and the take-over repeated that erasure on
  the wrong person. The take-over now copies the conversion's holder rows first.
- A cluster that was never restored took over, and so converted, the backups of an earlier release's drill. That refusal had been deleted as obsolete.
- F456: a drill's pending erasure from before its upgrade was applied only by its own conversion. If the original had converted first, it was lost. It now becomes a question.
  One that already had `purged_at` still misses the backups, as it did in its release: its row has no reach, and expires.
- F451: for an owner table without holder rows in the backup, the re-encryption guessed holder zero, so the erasure of a later subject destroyed the values. Unless a live row confirms the owner,
  it now gets a holder of that backup, and the erasure asks.
- F453: the re-encryption read the live rows whenever it got to them. A deletion, or the erasure itself, removed the evidence first, and a stale column of the backup was then trusted.
  Delaying erasures by 2 s only hid that.

| Option for F453 | Result |
|---|---|
| Keep the former-owner rows of program version 3 | Durable, but it is the inference that holders replace |
| Refuse writes until all backups are re-encrypted | A backup volume would block clients |
| Trust a column only if the live row is unchanged since the declaration | Safe, but one deleted row condemns the backup. Kept as the rule without a copy |
| Copy the shared rows at the first position of the declaration's era, while their versions last | Chosen. The copy is in memory, so a table above about a million rows gets the previous rule |

## Cost

One region of three nodes on 12 cores of a 2.8 GHz Xeon. Each rider has two values and three trips with one. The two builds ran alternately, three times each, with two backups a run.
Other work loaded the same disk throughout, so the times with many syncs are upper bounds.

| Riders | | `74db538` | Format 4 |
|---|---|---|---|
| 10,000 | Backup | 0.7 to 1.0 s | 4.0 to 5.7 s |
| | Restore | 0.8 to 0.9 s | 1.4 to 1.5 s |
| 200,000 | Backup | 3.4 to 4.8 s | 16.6 to 18.8 s |
| | Restore | 7.0 to 10.0 s | 7.6 to 8.1 s |
| | Size | 64 MiB | 118 MiB, and 30 MiB for each copy of the key store |

A backup rewrites 4,096 shards twice, with six syncs for each. Registering 20,000 targets twice took, in three alternating rounds:

| Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| 16 shards at once | 22.6, 26.0 s | 14.8, 13.1 s | 4.9, 3.7 s |
| 64 at once (kept) | 8.1, 13.0 s | 3.2, 4.4 s | 1.8, 1.9 s |
| 64 of one directory, which share its syncs | 9.1, 12.6 s | 7.8, 9.0 s | 2.5, 3.3 s |

Sharing the syncs was expected to win, and did not. The export also reads holder rows and shards ahead, and the restore decrypts three segments ahead. Those were not timed separately.
Before all of these changes, 500,000 riders took 43 to 47 s to back up and 27 s to restore, against 8 to 9 s and 17 s. The remaining cost of a backup is the second scan, and the rewriting of
shards whose only change is one more backup number.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Later subject keys

When a subject key is declared after a backup, the nodes encrypt that table's rows in the backup again, under the secrets of their owners too. The owners of a row are the one in the backup's
column, and that of the row which still had one of its values at the declaration. So fill the column before you declare the key. Until the nodes have finished, erasures that follow the key get 40003 and stay pending on `backup:NAME`.

If the owner of a backed-up row is unknown, the nodes log `cannot rewrite a backup`, and you must delete that backup. That happens in two cases:

- The backup lacks the column or has NULL there, and the row was deleted or its values were overwritten before the declaration.
- No node has a copy of the table as of the declaration, and the row has been deleted since the backup, or has other values and was written after the declaration. One node of each zone
  keeps that copy in at most 256 MiB of memory, which is about a million rows, and loses it when it stops. There is none for a declaration before an upgrade or a restore.

### The repository

A cluster and those that are restored from its backups share one repository in each region. Its two copies are the directories `_repository-LINEAGE` and `_mirror-LINEAGE`.

| Files | Contents |
|---|---|
| `ledger/NUMBER` | Consecutive batches of erasures, steps of backups and take-overs. They hold table names and keys, and no personal value |
| `keys/*/SHARD.VERSION` | The key store: for each holder and table, a random secret, its last erasure and the backups that have it. There are 4,096 shards |

Files are checksummed and never modified. A write counts once both copies have it, and a read needs one. To move the backups, stop the cluster, move both directories whole, and destroy the originals.

### Damage

| Damage | Effect | Repair |
|---|---|---|
| A file is corrupt or missing in one copy | None | The nodes repair it at their next write of that file or after their next start |
| One copy's directory is absent | Restores work. Backups fail, and erasures get 40003 | Mount it. If it is lost, create it empty: the nodes fill it again |
| A shard is corrupt or missing in both copies | No backup with one of its holders can be restored. A corrupt one also fails backups, and erasures of its keys | Remove the corrupt files, take a new backup, and delete the earlier ones |
| A batch of the ledger is corrupt or missing in both copies | No backup can be restored. Backups fail, since each reads up to 4,096 batches again, in turn. After a restart, erasures get 40003 | Delete all backups with `--force`, remove their directories and both copies, and take a new backup |

### Backups of earlier releases

Backups of format versions 1 to 3 hold plaintext. Their owner converts each at its first start: the nodes apply its erasures, encrypt it, verify the result and delete the plaintext.
That needs free space for one more copy of the backup. Meanwhile erasures get 40003 and are acknowledged in `domicile.erasures` afterwards. A drill reads the earlier formats as they are.

If the earlier release has recorded that a key was reused, erasures of it ask as for a reused key. Otherwise the key counts as one holder.
If a cluster of an earlier release erases a subject between a restore and its take-over, the take-over repeats that erasure.
The erasures that a drill has made before its upgrade reach the backups only if they are still pending at its take-over.
A backup that an earlier release has left incomplete loses its rows. A corrupt one keeps erasures at 40003 until you repair or delete it.
An erasure that a drill made under an earlier release, and that has its `purged_at`, does not reach the backups with a take-over. Repeat it afterwards.

### How it works

A node opens a snapshot (`server/backup/export.go`) of its checkpoint, and the nodes then agree on a position above all of those. Once it has checkpointed
that position, a node reads the rows that changed in between. That takes seconds, and afterwards it needs no old version in memory, however long it writes.
The snapshot keeps replaced shared rows on the node's disk until then.

Each node then *registers* the holders of its snapshot in the key store, without the rate limit, and waits for the others before it encrypts any row. An erasure waits for that registration
only if its subject is newer than the backup, or its table has a related one, but `purged_at` always does. The packages repository (`server/backup/repository/repository.go`) and
archive (`server/backup/archive/frame.go`) describe the files.

### Limits

- A copy of the repository, or a snapshot of its volume, is not purged.
- A restore may undo an erasure that has committed, but has no acknowledgement, no status `committed` and no `acknowledged_at`. So it may if both copies lose the last batches of the ledger before the purge.
- The ledger and the entries of erased holders are never trimmed. After its start, a node reads the whole ledger and its share of the key store, and it keeps the ledger in memory.
- Each backup rewrites every shard that has one of its holders. A node that writes or restores a backup keeps the secrets that it has read in memory.
- The catalog keeps an entry for every rename and drop of a table or subject key. A drill keeps the row of each of its erasures for good.
- A backup fails if more than 2 million rows of one node change in its first seconds, or if its clients replace 256 MiB of personal values during the registration.
- A restore needs the directories of all regions. It fails if the owner completes a conversion or re-encryption of that backup meanwhile.
