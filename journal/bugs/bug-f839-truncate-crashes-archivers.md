# F839: a TRUNCATE during a continuous backup crashes the region

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** A payment committed, and `TRUNCATE cards CASCADE` followed before the archive had it. One node after another panicked, and again after each restart.
- **Cause:** The payment's subjects include the owner of its card, which the writer reads from the live rows. It gave up on a dropped table, and then derived a cipher from no subject. No job of the backups recovered from a panic.
- **Fix:** The executor keeps the rows of a dropped relation until the archive has entered the era of the drop, and the writer reads the owner from them. If they are gone, it binds the row to its own subjects and marks the values as lost.
  Package `background` turns the panic of each job of the backups, and of its goroutines, into an error. It also guards the change feed's streams and the gateway's sweeps and schema steps, but not the queues of deferred calls or the change log's writer. `DomicileBackgroundJobFails` reports it. Neither needs the finalization.
- **Cost:** While the archive is behind, the purge of a dropped table waits for up to four fifths of the purge deadline.
- **Rejected:** Reading the owner from the archive needs no wait, but may read a week of increments.
- **Tests:** `TestContinuousBackupHasTheValuesOfTruncatedOwners`, `TestContinuousBackupReadsPurgedOwnersFromItself`, `TestPanicsOfBackgroundWorkBecomeErrors`.
