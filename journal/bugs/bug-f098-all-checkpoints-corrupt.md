# F098: a region whose three checkpoints were corrupt waited forever

**Found by** the `known` tester, from a limit in the manual.

**Symptom.** With a table file of `rows/` damaged in all three zones, the region served nothing. `recover` exited 0 with "No log waits for lost data".

**Cause.** Snapshots came only from the same region, and `recover` looked only at logs.

**Fix.** `recover` rebuilds all nodes of the region from the checkpoints of one zone abroad.

- Intact nodes are rebuilt too, since the new checkpoints lack the inputs that they await. The sources keep their outboxes meanwhile.
- A checkpoint is accepted only once it has finished every record of the home, because it has no personal section for a pending one.
- Each zone keeps its own values. An entry in `personal/` names its references, and the copied row gives its key. The checksum, run backwards, then gives its generation, which
  must be at most twice the store's last, or 2^20. That passes about 1 in 4,000 corrupt entries, and more in a store that is over two months old. Newer values come from the log.

The copy that serves regions past retention was rejected: it runs in executors that follow their own log.

**Tests.** `TestRecoverRebuildsARegionFromTheRowsOfAnother`, `TestValuesSurviveTheRemovalOfTheRowsAndACrashDuringIt`, and the unit tests in `*rebuild_test.go`.
`TestNodeOfAnotherRegionGetsNoPersonalValue` replaces a test that such a node gets nothing.

**Follow-up.** The `forks` tester found that a node that restarted during a rebuild took a snapshot from a zone with lost values, and deleted their only copy. A store now records that it has held a lost value,
and the receiver of its snapshot takes such values from its old files. Rows that copied a value after the old checkpoint get that of its holder. The test is `TestReceiverKeepsTheValuesThatItsSourceHasLost`.

Writing the expected failure below showed that every rebuild failed if a replica had caught up from a leader that had purged personal sections: it reported them as present.
A rebuild now reads past such batches (`TestRebuildReadsPastPurgedBatches`), and takes their values from `personal/`. It does not ask the third replica for them.

**Values of one zone.** The `rebuilds` tester found that a value which only one zone salvages stayed in that zone, and was lost with it. A node now scans its checkpoint for rows that lack a value,
and asks both replicas (`snapshot/backfill.go`). The values enter through the version log, as a second version at the same position. Writing them to the store directly was rejected: the cached
row would have kept lacking them. Only the newest version takes a value, so an erased one cannot return. A checkpoint records that no such row is left, which replaces the record
that a store has held a lost value. The tests are `TestPersonalValuesOfOneZoneAreCopiedToTheOthers` and those in `backfill_test.go`.
No fix was tried, for lack of time. One would be a second round of snapshots between the rebuilt zones. `recover` and the manual now say to rewrite the values, and the expected failure `F098` checks that this stores them in all zones.

**Remains.** No other region may have zones of the same size. A value that moved to another key after the last checkpoint fails the check, and is lost. An intact node that restarts before
its transfer keeps its old checkpoint, whose count of copies between regions can then differ from its peers'.

**Cost.** Each checkpoint compares the references of its rows with their values. The first start after an upgrade or a rebuild reads all rows of the home, at 10 MiB/s. A receiver whose source may lack a value keeps its old personal files until the end of the transfer. During a rebuild, `personal/` takes twice its space, and a source's outbox up to 256 MiB.

**Outcome.**

| Case | Result |
|---|---|
| A value that moved to another key | Fixed. An encrypted entry is authenticated without its key, and a plain one is accepted once a second zone has the same value (`TestRebuildKeepsTheValuesOfRowsThatMovedAfterTheCheckpoint`) |
| The same, in the plain files of only one zone | Fixed by [seeds](#seeds), unless an earlier release wrote the entry and its row was unreadable by the upgrade. The plan states that loss |
| A value in the log of only one zone | Fixed. A rebuild reads all replicas (`TestRebuildReadsTheSectionThatOnlyOneReplicaHolds`) |
| No other region has as many virtual nodes | `recover` refuses. [`domicile salvage`](../salvage.md) joins the rows of any other region with the region's personal files |
| There is no other region | `recover` refuses. `salvage` combines the readable blocks of the three zones (`TestSalvageCombinesCheckpointsThatAreAllDamaged`). A version whose block is damaged in all three has no copy left, and the report names its table |

## Seeds

An entry's checksum is `CRC(seed, contents)`, where the seed is `CRC(generation, key)`. So verification needs only those 4 bytes, not the key, and they derive from shared data.

| Entry | Source of its seed | Test |
|---|---|---|
| Written by version 3 of the personal store | It follows the contents in the slot | `TestSalvageVerifiesAPlainEntryWithoutItsKey`, and `street-290.` in the end-to-end test |
| Written earlier | The first start writes `personal/upgrade.seeds` from every readable block of `rows/`, even if the store no longer opens | `TestSalvageVerifiesTheEntriesOfAnEarlierVersionWithoutTheirKeys`, on files of 74db538 |

A seed passes 1 in 2^32 damaged entries, where a key with a guessed generation passes 1 in 4,000. A damaged seed falls back on the key and on a second zone,
which still assumes that two disks do not have the same damage in one value.
An entry grows by 4 bytes. The seed file takes 12 bytes for each value until the next snapshot, and one pass over the tables at that start.

**A wrong value, found on the way.** Turning encryption on encrypts a damaged plain slot as it is, and a rebuild trusted every entry that its cipher authenticated. So the damaged value was served.
That start now writes `encryption.seeds`, and an entry that has a saved seed is not trusted for its cipher. Files that 74db538 converted have no such record. The scan after an upgrade reads all of their entries with their keys.

**Rejected.** Trying the keys in the log: it has none for a write to a whole range, and each passes 1 in 4,000 damaged entries, which would turn a loss into a wrong value.
Rewriting the old entries: that changes every row, and needs a store that still opens. A hash of the value in a file of its own: it is personal data, which an erasure would have to find.

**Why the remainder cannot be recovered.** It is an entry of an earlier release whose row was in no readable block when this release first saw the disk, which has since moved, and which no other file has.
The checksum is a bijection of the seed: for any contents, damaged or not, exactly one seed gives the stored checksum. So without the seed or the former key, the 32 bits say nothing about the contents.
The key was in the destroyed block, and the other regions' checkpoints have replaced it. Where one of them has not yet, `domicile salvage` replays the move and so finds the key. Otherwise accepting the entry would be a guess, and the plan states the loss beforehand.
