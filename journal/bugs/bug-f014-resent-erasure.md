# A resent erasure destroyed newer values in the backup

- **Found by** the `operator` tester.
- **Symptom:** after a restore, the resend got 23505, and the backup lost a value that was written after the erasure.
- **Cause:** the restored pending row entered the ledger as the successor's erasure. Only the purge tested whether it preceded the backup.
- **Fix:** the ledger's reader makes that test, so it covers every writer.
- **Test:** `TestRestoredErasureDoesNotApplyToALaterBackup`.
- **Cost:** none.
