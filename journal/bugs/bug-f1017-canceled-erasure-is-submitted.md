# F1017: with a backup, a canceled erasure is still submitted

- **Status:** Fixed.
- **Found by** the tester of the remaining promises.
- **Symptom:** The client got 40003 over 2 s after its cancel request, and the values were erased.
- **Cause:** The waits for the backups had only a timeout, and the submission followed without a check of the deadline.
- **Fix:** `newCancelableContext` ends the check before the submission, which gives 57014, and the wait after the commit, which gives 40003.
- **Test:** `TestCancelEndsTheBackupCheckOfAnErasure`, which covers only the first wait.
