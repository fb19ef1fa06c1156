# F1300: missing files at the end of a chain shorten a restore silently

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Without the directory `changes-HOME`, a restore returned only the start of the backup, and exited 0.
- **Cause:** The end of a chain is its highest file, so a missing directory looked like a chain without increments.
- **Fix:** Each chain gets an empty marker before the manifest. A chain with neither an increment nor its marker is damaged, so a restore needs `--until`.
  After each increment, the writer also puts an empty object with its number into both copies of the repository. A chain below that number is damaged too.
- **Rejected:** A second file in the backup's directory, which a copy that is cut off would lack too. The chain's own files prove nothing: they are those of a writer that was lost earlier.
- **Cost:** For each increment, one creation, listing and deletion in each copy of the repository.
- **Limit:** The number lags if the writer is lost between the two writes, or while both copies are stalled (F1591). If both copies of the repository are as old as the chain, the directory is a valid earlier state.
- **Tests:** `TestDamagedIncrementsLeaveOnlyTheEarlierTimes`, `TestEndingAChainDoesNotHideAMissingIncrement`.
