# Erasing a key that was reused after a restore erased two subjects

- **Found by** the `known` tester, from the manual's limits.
- **Symptom:** after the restore of an older backup, `max(id) + 1` was the key of another person in a newer one. Erasing the new person destroyed that one's backed-up name.
- **Cause:** nothing tells a person who is entered again from another with the same key. An earlier fix compared their values, and leaked.
- **Fix:** the restore lists the keys that only newer backups have, and an insertion marks its key as reused. `domicile.erase` then gets 55000, and `domicile.erase_reused_key` takes the caller's answer. Refusing the insertion was rejected, since entering the lost rows again is the usual repair. **Still open:** the keys of a backup that is adopted only at the take-over, and a key that is deleted and reused without a restore.
- **Test:** `TestErasureOfAReusedKeyNamesItsHolder`. `TestErasureAfterAnOlderRestoreReachesItsSubjectInANewerBackup` now says that its person 4 is one subject.
- **Cost:** the restore reads the newer backups twice. Until those are deleted, an insertion into such a table reads one more key, and erasing a re-entered person needs the new call.

## Faults that the `restores` tester found in this fix

- `'former'` missed a backup that the take-over had adopted. A restore now leaves an event in the catalog's history, and a later backup without it counts as the former holder's.
- After a second restore, a key in two backups passed for one person. The restore now reads the newer backup's mark of reuse. **Still open:** that mark is absent if the former holder was erased before that backup.
- Test: `TestErasureTellsTheHistoriesOfRestoredClustersApart`.

## The same mistake as in F011's fix

- **Regression:** a deferred erasure of a reused key failed for good with 55000, and its live values stayed. It now erases the current holder, and stays pending on the newer backups. Test: `TestDeferredErasureOfAReusedKeyErasesItsCurrentHolder`.
