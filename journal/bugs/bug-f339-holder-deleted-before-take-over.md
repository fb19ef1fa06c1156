# F339: a take-over counts a deleted subject's backup as another holder's

- **Found by** a review of [F337](bug-f337-holder-of-adopted-backup.md)'s fix. `85433039` has it too, so it is no regression of that fix.
- **Symptom:** the earlier cluster takes `tuesday`, reuses a key and takes `friday`. The successor deletes the restored holder and takes over. `'current'` then leaves its values in `tuesday`, and `'former'` destroys them. So it is after a `TRUNCATE` or drop.
- **Cause:** `MarkKeyLost` adds `tuesday` to the lost key unless the restored holder is live. A lost key has one list of backups for all holders.
- **Failed attempt (`6c6fabc4`):** it left out a backup of the last holder, raised the bound of the deletion's row to that backup, and included the change for [F340](bug-f340-several-adopted-backups.md). Real clusters ran 1,100 histories of a key with and without it:

  | The restored backup | Backed-up values wrongly kept or removed | With the attempt | Of those, new |
  |---|---|---|---|
  | Stays | 122 | 42 | 0 |
  | Is deleted after the take-over | 200 | 134 | 14 |

  The 42 follow a drop, or a large `DELETE` before the adopted backup. The 14 have the trigger of [F352](bug-f352-deletion-before-adopted-backup.md), which a fix must remove first.
- **Fixed for `DELETE` and `TRUNCATE`:** since the fix of F352 their records apply to every adopted backup, so the take-over adds no backup of the restored holder to a lost key. Test: `TestAdoptedBackupKeepsTheHolderThatTheSuccessorDeleted`. Cost: the take-over reads the history of each restored key that the successor lacks.
- **Still open after a drop:** a table that is later renamed to the dropped one's name counts as its copy. Only the lost key then makes the erasure of a reused key ask, so omitting it would destroy other values.
- **Test:** the expected failure `eraseHolderDeletedBeforeTakeOver`, which drops the table.

## A reused key that is truncated or dropped before the take-over (open)

- **Found by** the comparison of [F352](bug-f352-deletion-before-adopted-backup.md), repeated after the fix of [F364](bug-f364-several-lost-holders.md).
- **Symptom:** after the restore, both clusters give one new key to different subjects, and the earlier one takes `tuesday`. The successor truncates or drops the table, and takes over. `domicile.erase` of its subject then destroys the other's values in `tuesday`. It gets 55000 after a `DELETE`, or if the `TRUNCATE` follows the take-over.
- **Cause:** a `TRUNCATE` or drop does not record its keys, so the take-over finds no holder in the successor and does not mark the lost key as reused.
- **Fix:** none was attempted, for lack of time.
- **Test:** the expected failure `eraseReusedKeyTruncatedBeforeTakeOver`.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): each insertion has an ID, and the key store lists them without reading rows. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
