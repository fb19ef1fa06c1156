# F916: `SKIP LOCKED` waits for the locks that follow from the row that it skips

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** A routine took a job with `SKIP LOCKED`, and then locked that job's account. A second worker waited for the first one's account until `lock_timeout`. Two separate statements work.
- **Cause:** `acquireLocks` continues after a busy row, with the later locks of a run that will be discarded.
- **Fix:** A request with a busy row neither waits nor fails at a later lock. It gets `Skipped`, and its statement runs again.
- **Test:** `TestSkippedRequestWaitsForNoLaterLock`.
