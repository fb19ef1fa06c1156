# F264: a row without columns was nil or empty, depending on a pool

- **Found by** CI.
- **Symptom:** `TestRemoteCallReadsOnlyItsLocationAndGivesTheLocalResult` failed now and then. No client could see the difference.
- **Cause:** A new execution has a nil buffer, and a reused one an empty buffer.
- **Fix:** The copy of that buffer is never nil.
- **Test:** that one, with `GOGC=1` and `-count 100`.
