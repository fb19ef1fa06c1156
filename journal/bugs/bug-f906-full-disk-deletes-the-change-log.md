# F906: a disk that is full for a moment deletes the change log

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** One ENOSPC at an append deleted all changes of that home on the node. After the third zone, every slot and the continuous backup were lost.
- **Cause:** The store discarded a log after any error, so that its files could never stop the node. A failed sync only warned, and the checkpoint that followed then had no mark, so the next restart discarded the log too. So did an error such as EMFILE at the start.
- **Fix:** Only damage (`isDamage`: a wrong checksum, a missing or short file, or EIO from a read) discards a log. Any other error stops the appends, refuses the next checkpoint and ends the node within 200 ms, as for its other files. The restart truncates the log to its mark and replays the rest.
- **Cost:** A node whose `changes/` is not writable exits, although it could serve SQL.
- **Tests:** `TestFullDiskKeepsTheSyncedChanges`, `TestUnreadableMarksKeepTheLog`.
