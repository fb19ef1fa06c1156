# F399: a key is deleted before the restored backup and reused in a newer one

- **Found by** the `drills` tester, without any fault.
- **Symptom:** `monday` has Ann, `tuesday` lacks her, and `wednesday` has Bob under her key. After `restore tuesday --take-over`, `domicile.erase` gets no 55000, and removes both subjects' values.
- **Cause,** from reading the code: `eraseLiveRows` asks for the holder only if the key is marked as reused or has releases. An unmarked lost key whose last holder was deleted meets neither condition.
- **Fix:** no fix was attempted, for lack of time.
- **Test:** the expected failure `eraseKeyDeletedBeforeRestoredBackup`.

## Unconfirmed leads of the same tester

- `backup delete` soon after a take-over twice exited 1 with `removeat: directory not empty`, from `archive/directory.go`. The build was not recorded, and 323 targeted deletions did not reproduce it.
- `'former'` before the take-over destroyed the current holder in an adopted backup, in two random histories, with and without the changes for F393 and F395. Each has only one trace.
- A drill of a successor's own backup lacked values that were written for an erased subject after the restore of its erasure. A build without the fix of F392 did the same. It was not classified.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): each insertion has an ID, and the key store lists them without reading rows. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
