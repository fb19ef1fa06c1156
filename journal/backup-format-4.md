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
