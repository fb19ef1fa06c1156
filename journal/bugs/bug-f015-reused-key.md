# Erasing a key that was reused after a restore erased two subjects

- **Found by** the `known` tester, from the manual's limits.
- **Symptom:** after the restore of an older backup, `max(id) + 1` was the key of another person in a newer one. Erasing the new person destroyed that one's backed-up name.
- **Cause:** nothing tells a person who is entered again from another with the same key. An earlier fix compared their values, and leaked.
- **Fix:** the restore lists the keys that only newer backups have, and an insertion marks its key as reused. `domicile.erase` then gets 55000, and `domicile.erase_reused_key` takes the caller's answer. Refusing the insertion was rejected, since entering the lost rows again is the usual repair.
- **Test:** `TestErasureOfAReusedKeyNamesItsHolder`. `TestErasureAfterAnOlderRestoreReachesItsSubjectInANewerBackup` now says that its person 4 is one subject.
- **Cost:** the restore reads the newer backups twice. Until those are deleted, an insertion into such a table reads one more key, and erasing a re-entered person needs the new call.

## Faults that the `restores` tester found in this fix

- `'former'` missed a backup that the take-over had adopted. A restore now leaves an event in the catalog's history, and a later backup without it counts as the former holder's.
- After a second restore, a key in two backups passed for one person. The restore now reads the newer backup's mark of reuse. The mark outlives the former holder's erasure (`TestSecondRestoreKnowsOfAReuseWhoseFormerHolderIsErased`).
- Test: `TestErasureTellsTheHistoriesOfRestoredClustersApart`.

## The same mistake as in F011's fix

- **Regression:** a deferred erasure of a reused key failed for good with 55000, and its live values stayed. It now erases the current holder, and stays pending on the newer backups. Test: `TestDeferredErasureOfAReusedKeyErasesItsCurrentHolder` (removed).

## Backups that the take-over adopts

- **Fix:** the take-over lists their keys too, by looking each up in the cluster. Test: `TestErasureOfAReusedKeySparesItsHolderInAnAdoptedBackup`. Cost: one transaction for every 1,000 of their subjects.
- The nodes do the same for a backup whose registration `recover` has lost. Test: `TestKeyThatRecoverHasLostIsReused`.
- The take-over also compares them with the restored backup, which finds the keys that either cluster has reused before it. Test: `TestKeysThatAreReusedBeforeTheTakeOverAreAmbiguous`. Cost: one more read of each of these backups.
- **Still open, failed attempt (`23261e4f`):** without the restored backup, and after `recover`, a key that both sides have passes for one subject. Requiring a shared reference caused [F336](bug-f336-erasure-withdrawn-by-take-over.md), and is undone: an erased or updated subject looks like another holder. Expected failure: `reuseKeyBeforeTakeOverWithoutRestoredBackup`.
- An insertion between the listing and the registration left no mark. A live row now counts as one, and its deletion stores it. Test: `TestLostKeyThatWasInsertedWithoutAMarkIsAmbiguous` (removed). Cost: deletions look up lost keys, as insertions do.
- An erasure before the take-over could not ask. The take-over now leaves it undecided on that backup. Test: `TestErasureBeforeTheTakeOverStaysPendingOnAReusedKey`.
- **Still open, not attempted:** an erasure during the take-over, or before the listing after `recover`. So is a key that is inserted during either, and is deleted before its end or truncated later.
- `eraseReusedKeysDuringTakeOver` shows the first of these: back-to-back erasures cost the adopted backup 11 to 17 values in each of 3 runs, and 39 erasures before the take-over cost none. They commit after the take-over has read the pending erasures, and before the registration makes them ask. The other triggers have no expected failure.
- **Why no small fix is safe:** that read is in the home's log and the registration in the global one, so no transaction has both. A second marking after the registration races with the purge, which cannot be undone. Asking about an unregistered backup would also refuse keys of deleted backups, and misses an erasure before the listing. A fix needs a registry state in which a backup makes erasures ask but is not yet purged, for the take-over and for `recover`, where erasures would wait for a read of every lost backup.

## A key that is deleted and reused

- **Fix:** while backups exist, a deletion writes a tombstone and `TRUNCATE` an event. An erasure that finds a later holder asks. A backup has the former holder exactly if it lacks that tombstone or event. Comparing times was rejected: a deletion may start before a backup's position and commit after it. A restore marks the keys that a newer backup has reused.
- **Tests:** `TestErasureRemovesExactlyItsSubjectAfterRandomReuseOfKeys` (removed) and `TestErasureTellsADeletedSubjectFromTheNextHolderOfItsKey`. The model of migrations now follows each `'current'` with `'former'`, since its reinserted keys are the same persons.
- **Cost:** one more written key for each deleted or erased subject, which a sweep removes after the backups' deletion. A restore reads the newer backups a third time. A program that saves a person by a deletion and an insertion in two transactions, or reloads a table, must pass `'both'`. An answer holds back `purged_at` until a running backup that precedes the deletion ends.
- **Failed attempt (`ecf7f46`):** asking also after a drop and a rename refused the copy and swap of F053's script. Such a table counts as a copy again.

## A truncation after the reuse, and several former holders

- **Fix:** `TRUNCATE` and `DROP TABLE` write nothing for each key. So after an earlier release of an absent key, they make its last holder unknown, and the erasure gets 55000. So does `'current'`, which would leak if nobody reused the key, and `'former'` if a release separates two of its backups. The caller answers `'both'` or lists the backups. A reuse also survives a copy and swap.
- **Tests:** `TestReuseOfAKeyOutlivesItsTable` (removed) and `TestAnswersOfOneTransactionSpareTheUnlistedHolder` (removed). The model of reuse now erases any one holder at any time.
- **Cost:** some keys that nobody reused need an answer.

## Large deletions

- **Regression:** the tombstones doubled a deletion's footprint. 400,000 subjects took 6.6 s, and 600,000 got 40003, against 1.8 and 2.8 s on `bd2cc5f`.
- **Failed attempt:** appending each key to a row of its bucket was no faster, because each append searched the write buffer at random.
- **Fix:** after 256 KiB of tombstones, a statement collects hashes and writes one row for each bucket at its end. 900,000 subjects took 8.0 and 8.6 s with a backup, 8.4 and 9.9 s without, and 4.4 and 6.4 s on `bd2cc5f`, on a loaded machine and before the fix of F273. Test: `TestLargeDeletionRecordsItsKeysInFewRows` (removed).
- **Remaining cost:** a loop of 100,000 single deletions takes 2.5 s instead of 0.7 s, and one of 400,000 gets 40003 instead of taking 3.8 s (one run each). Under a savepoint, each tombstone also costs a read: with two nodes in a zone, a `DELETE` of 30,000 subjects got 57014, where the whole transaction took 13 s on `bd2cc5f`.

## Finds of the `archives` tester

- **Fixed, a regression:** a lost key that was reused in a copy of its table erased both holders. An insertion now also marks the key in the tables that its key prefix referenced until their drop. Test: `TestLostKeyThatACopyOfItsTableReusesIsAmbiguous` (removed). After the restore of an older backup, it costs each insertion a pass over the catalog's history.
- **Fixed:** a restore listed no lost keys of a `serial` column, although an application may supply them. Test: `TestErasureOfASuppliedSerialKeyNamesItsHolder`.
- **Fixed:** after a lost declaration was repeated, an erasure distrusted the owners in the newer backup, so a reused key of a child row destroyed the former row's value. It now asks if the row has a lost key. Test: `TestLostKeyOfAnOwnedRowIsAmbiguous` (removed).

The `corrections` tester found that `'both'` linked the partition columns of a dropped child table and its successor although they differed. It now follows the old table's column with the new key's name, or gets 55000. Test: `TestRekeyedChildIsMatchedByTheColumnOfItsNewKey` (removed). Cost: a backup's summary lists the shared columns of its subject tables.

## A table that is renamed to a dropped one's name

- **Fix:** unless a backup has both tables, or a foreign key links them, the erasure gets 55000 as in F011. Test: `TestTableThatIsRenamedToADroppedOnesNameIsAmbiguous` (removed).
- **Cost:** after a client has copied a table and swapped the copy in, erasures need `'both'` until the older backups are deleted.
- **Still open:** a backup has both tables. F053's script has exactly those statements, means one subject, and requires a plain erasure to succeed. The expected failure differs from it only in a personal value, so no rule satisfies both.

[F244](bug-f244-reused-key-of-ownerless-row.md) has the cases of ownerless rows.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): each insertion has an ID, and the key store lists them without reading rows. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`. `TestErasuresDuringATakeOverSpareTheOtherHolders` has the race.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestRandomHistoriesNeitherLoseNorLeakAValue` and `TestErasureReachesExactlyItsHolderAcrossATakeOver` and `TestDeferredErasureOfAReusedKeyFails`. That was judged by subject, without bringing the bug back.
