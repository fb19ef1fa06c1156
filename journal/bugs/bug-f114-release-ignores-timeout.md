# F114: releasing a lock in a cut ignored the timeout and a cancel

- **Found by:** the `stress` and `histories` testers.
- **Symptom:** `pg_advisory_unlock`, `COMMIT` and `ROLLBACK` took 10 s with a timeout of 1 s.
- **Cause:** The session waited for an internal one with its own timeout, and for a mutex that a renewal held while it wrote.
- **Fix:** The release runs on its own goroutine, which the session awaits until its deadline or a cancel. A renewal holds no mutex while it writes. A cancel also reaches the write of an acquisition or a draw.
- **Test:** `TestLocksAndStatusAfterAnUnknownOutcome`.
- **Cost:** None.
