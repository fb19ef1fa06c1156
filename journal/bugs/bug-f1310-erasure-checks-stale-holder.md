# F1310: an erasure checks a stale holder, and clears the values of the next one

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** Alice's key was deleted, and Bob was inserted with it in eu. An erasure in us, within the lag of its mirror, destroyed Bob's live and archived values and got 40003 instead of 55000.
- **Cause:** The repository checked the last holder of the dry run, and the replay erased whichever it found. Nothing compared the two.
- **Fix:** The dry run leaves a memo entry whose site is a hash of the subject and its last holder. A replay that finds another holder lacks the entry, and is a stale guess. The retry is checked again. This covers deferred calls and concurrent insertions too.
- **Cost:** About 30 bytes of log for each erased key, with [F1311](bug-f1311-reinserted-key-widens-erasure.md), and a retry if the holder has changed.
- **Limits:** A refusal still comes from the dry run's holder. Within the mirror's lag, `'former'` may thus get a 55000 that a repetition does not get.
- **Rejected:** Comparing the holder row at the home during the check would leave the time until the commit open.
- **Tests:** `TestErasureCommitsOnlyForTheHolderOfItsDryRun`, `TestRemoteErasureChecksTheHolderThatItClears`.
