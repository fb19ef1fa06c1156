# A missing or zeroed ledger passed the restore

- **Found by** the `operations` tester.
- **Symptom:** the restore exited 0 and returned erased values.
- **Cause:** nothing recorded which ledger files exist, and zeros passed for an unfinished append.
- **Fix:** after each append, the name of an empty file records the synced length. A shorter, zeroed or missing ledger file is then an error. The loss of both files is not detected.
- **Test:** `TestLedgerDetectsTheLossOfASyncedAppend`.
- **Cost:** a rename and a second sync for each erasure and backup.
