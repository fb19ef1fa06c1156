# F841: every backup to a bucket fails once the ledger has 700 batches

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** With 20 ms for each request, `backup` failed after 40 s. The first `restore` of a new cluster reported that there was no such backup.
- **Cause:** The ledger was read, replicated and verified one batch after another, within fixed timeouts.
- **Fix:** All three take up to 64 batches at once. The verification stops after 10 s, and continues at the next backup. A node whose listing times out while it works through the ledger says so, and the command asks again.
- **Unchanged:** The ledger is never trimmed, so a node's first read of it still grows with the number of erasures.
- **Test:** `TestLongLedgerTakesFewConsecutiveRequests`, on a simulated clock.
