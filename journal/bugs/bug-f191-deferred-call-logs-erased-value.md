# F191: a deferred call logged an erased value after `purged_at`

- **Found by** reading the code, and reproduced during the work on F058.
- **Symptom:** A call that had read a value before its erasure logged a copy after the purge was reported.
- **Cause:** Only clients' sessions delayed `purged_at`.
- **Fix:** The gateway's own sessions count too. See [F058](bug-f058-purged-at-with-copy-in-doubt.md).
- **Test:** `e2e.TestPurgedAtWaitsForADeferredCallThatHasReadTheValue`.
