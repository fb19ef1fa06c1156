# Point-in-time restore

## Problem

A full backup loses everything since it was taken. The archive of later changes must be at most 10 s behind, survive the loss of a zone, and return no erased value. The logs cannot serve: they hold programs, and their
personal sections name no subject. So the nodes archive the [change log](change-feed.md).

## Keys

The first plan gave each change the secrets of its holders, as a full backup does. It was dropped on paper, before any of it was built:

- Each new holder needs an entry in the key store, and each entry rewrites a shard in two copies. A few thousand insertions in an increment touch most of the 4,096 shards, which are estimated at 1 MB each.
- The writer must read the holder row as of each change, and must keep the whole key store in memory.
- An erasure within the lag finds no secret to destroy. It must either wait for the archive, which a transaction in doubt holds back, or the writer must decide later erasures itself.

| Option | Result |
|---|---|
| Register holders for each increment | Rejected, as above |
| A temporary key for each increment, and a compaction within the purge deadline | Rejected: two formats, and the same rewrites every 5 minutes |
| A puncturable function of the subject, with a new generation after each erasure | Rejected: the writer must know every earlier erasure, so an erasure that waits would stall the archive |
| A puncturable function of the subject and the position | Chosen |

Package `keytree` is a GGM tree over 80 bits of the subject's hash and the 160 bits of the position. An erasure destroys a range of leaves. The writer and the erasure need no coordination: a value that is
encrypted under a destroyed key is unreadable, whichever came first. The position must include its tie-break, because a busy subject is written again in the batch of its erasure.
A tree is kept in its encoding, which a lookup walks directly. Nodes with pointers were estimated at 15 KB for each erasure, against 3 KB.

The price is that the key store does not list the holders that only changes have. The holder rows [list them instead](bugs/bug-f930-erasure-destroys-archive-of-other-holder.md). An answer still spares a holder, because the position of the last insertion
divides the key's changes. Positions of another epoch are not comparable, so there an erasure destroys the whole subject.

## Other decisions

| Question | Chosen | Rejected |
|---|---|---|
| Writers | One for each home. Any node creates the next number exclusively, and a timeout only decides who tries | A lease needs a clock and a fence. Several chains for each home were planned, but one writer suffices at the measured rates |
| Files | A small description beside each segment | With one file, each follower would download every increment from S3 |
| Home `Global` | In the chain of each region's home, through the era that it has entered | A chain of its own could lag, and hide an era that precedes the requested time |
| Values | Only the fields whose reference is new | Every update of a trip would encrypt its pickup again |
| A value that has left memory | Read from the current row, or else marked as lost | Refusing such times could refuse the newest one in a disaster |
| Owners of owners | The live row, corrected by the change log | A snapshot at the change's position expires after 60 s |
| A later subject key | Erasures stay pending until the backup is deleted | Encrypting all increments again is unbounded, and destroying the table's keys loses values silently |
| `recover` | Ends the chains of all regions, by the connection ID that each recovery changes | The ledger's epoch rises only in the recovered region, and only after its logs resume |
| A staged schema change at the restored time | Its decision row in home `world` publishes or discards it | Restoring the stage would leave its personal indexes unbuilt |
| The merge | A temporary LSM store with blind writes: the last row, and the last change of each field's value | Replaying the changes as transactions cannot rebuild personal indexes. A map is unbounded |

## Measurements

`domicile bench` ran for 16 s on 12 reserved cores with 60,000 riders, alternately without and with a continuous backup. Neither side met the latency limits. The lag is the highest value of the metric, sampled each second.

| Cluster | Server CPU without, µs for each transaction | With | Highest lag |
|---|---|---|---|
| Six regions, 4,000 transactions a second | 1,511, 1,950, 1,592 | 1,550, 1,533, 1,445 | 2.6, 2.7, 2.4 s |
| One region, 12,000 a second | 426, 516, 455 | 428, 505, 439 | 2.6, 2.5, 2.1 s |

The noise exceeds the difference. In the CPU profiles of one region's three nodes at 6,000 a second, the change log and the archiver have 2.3% of the samples, nearly half of it in the key trees. A key takes 5 µs for each subject.
Nothing was measured near 400,000 transactions a second.

The remaining runs are single ones, and all but the 34 s were on a heavily loaded machine.

- With SeaweedFS at 1,000 transactions a second, the lag stayed below 3 s, and reached 5.4 s and 7.1 s in the two kills of the writer's zone. The first part of a backup of 10,000 riders took 59 s there, and its restore 23 s, since each touches most of the 4,096 shards.
- A load of 95,000 rows a second raised the lag to 6.5 s, before the encryption was concurrent.
- Restoring those 1.6 million rows from changes took 70 to 99 s, against 23 s from a full backup. The keys and the merge's sorting each took a quarter of the profile. Concurrent decryption, a background commit and a filter of the changed keys
  together gave 55 s, and 34 s on the reserved cores. The verification and the import still build the merge twice.
- Three regions ran under kills, a pause, a wipe and a cut. The restore of the newest time equalled the cluster in every table, with its personal values, and those of times during the faults kept the workload's invariants.

## Found by testing and review

- A session token after a global write has no time, so a test cannot take its `--until` from one.
- The ledger first listed only the tables at the backup's own position. An erasure then missed a later table that had been renamed and replaced. The writer now adds each table before its first values.
- A cluster that took its backups back from a successor would have continued a chain in a later epoch, whose erasures destroy the keys of later values too. A chain now ends with its epoch.
