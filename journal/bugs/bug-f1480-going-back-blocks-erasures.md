# F1480: going back after a finalization blocks every erasure

- **Status:** The manual has the missing step, and the restore names it. The erasures still wait, because no other answer is true.
- **Found by** the tester of the operator's tools.
- **Symptom:** The earlier release took over from its own backup and exited 0. Five seconds later every erasure got 40003, and stayed pending on a backup of the later release.
- **Cause:** The earlier release cannot read that backup's catalog, so it cannot tell whether an erasure has reached all of the subject's rows there. The manual told operators to keep such backups.
- **Fix:** `docs/upgrades.md` says to delete them. A restore with `--ignore-unreadable-backups` says so too, but `a83b7af` cannot.
- **Considered:** Acknowledging the erasure would be a false promise, and deleting the backups unasked would destroy the only copy of the later commits.
- **Test:** `TestRestoreNamesTheNewerBackupsThatItCannotRead`.
