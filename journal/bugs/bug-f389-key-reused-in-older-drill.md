# F389: a drill's subject counts as the restored holder of its key

- **Found by** the comparison that tested the fix of [F352](bug-f352-deletion-before-adopted-backup.md). It occurs with and without that fix.
- **Symptom:** `monday` has a key that `sunday` lacks, and the successor restores `monday`. A drill restores `sunday`, gives that key to another subject and takes a backup, which the take-over adopts. `domicile.erase` of the restored subject then destroys the other's values in that backup, without 55000.
- **Cause:** the take-over recognizes another holder of a restored key by the adopted backup's record of its replacement. The drill never had the restored holder, so it has no such record.
- **Fix:** that of [F393](bug-f393-reuse-mark-of-adopted-backup.md) covers a drill whose restore followed `monday`, because it marks the key as reused.
- **Still open:** a drill whose restore preceded `monday` has no such mark. No fix was attempted, for lack of time.
- **Test:** the expected failure `eraseKeyReusedInOlderDrill`, which now uses that order.

## Outcome with format 4

Removed: its trigger needs the backup of a cluster that has not taken over, which is now refused. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.

The case that this file calls open was closed later, by the holders of keys. Commit `5ecfd585` removed its expected failure.
