# F1017: with a backup, a canceled erasure is still submitted

- **Status:** Open.
- **Found by** the tester of the promises that the histories omit.
- **Symptom:** The cancel request arrived during the check for a reused key. The client got 40003 2.2 s later, and the values were erased.
- **Cause:** `checkErasedHolders` uses `context.Background()`, and no check of the deadline follows it. By the code, the wait after the commit ignores a cancel too.
- **Possible fix:** End both contexts on a cancel, and check the deadline before the submission.
- **Test:** The expected failure `F1017`.
