# F1312: each restart renews the hold on the rows of a truncated table

- **Status:** Fixed. It came from the fix of F839. Below cluster version 5, the time of a drop survives a restart only until a later era is a minute old.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** With the backup volume absent and two restarts, a node kept a truncated value for 89 s, with a deadline of 40 s.
- **Cause:** The hold counted from the first time that the process had asked about the table. That was also a checkpoint or more after the drop, which used up the slack.
- **Fix:** It counts from the start of the drop's era, or from the end of the archive if the home was still in an earlier era then. The history forgets old eras, so checkpoints of version 5 list the unpurged drops with their times.
- **Cost:** About 25 bytes of a checkpoint for each such drop.
- **Stopped nodes:** With a hold of four fifths of the deadline, a node that stopped at its end kept the rows for seven fifths. Since the fix of [F1423](bug-f1423-long-stop-loses-values-of-truncated-owner.md) the hold is one quarter, so the node's key is destroyed within the deadline.
- **Rejected:** Counting from the end of the archive alone needs nothing stored, but a node that starts without the volume does not know that end.
- **Tests:** `TestRestartDoesNotRenewTheAgeOfADrop`, `TestDroppedRowsAwaitTheArchiveFromTheTimeOfTheDrop`.
