# F1603: repeated DDL on a table starved a slow deferred call that uses it

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** A call that slept for 2 s stayed pending while its table was truncated each second. No release has this.
- **Cause:** The fix of F1440 ended the attempt when any dependency had changed.
- **Fix:** It does so only for a routine.
- **Test:** `TestSlowDeferredCallOutlastsTruncationsOfItsTable`.
