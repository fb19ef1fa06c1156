# F317: a resend gets the error of a read instead of 23505

- **Found by:** the `timelines` tester.
- **Symptom:** A transaction with an idempotency key ran `SELECT b FROM t` and `ALTER TABLE t DROP COLUMN b`. Its resend got 42703, as an interactive block or a pipeline. A read that divides by a value that the original set to 0 gets 22012 in a block. The resend changes nothing. One query string gets 23505, except as in [F357](bug-f357-duplicate-error-for-another-key.md).
- **Cause:** The key is checked at the first write, and the read fails before the gateway knows that one follows.
- **Fix:** Open. Checking the key at every failed read would give 23505 to unrelated reads, which leave the key set.
- **Analysis, without code:** Up to its failed read, an interactive resend has the same messages as a block that only reads, so no fix can distinguish them. A pipeline could withhold its error until Sync, and check the key if a skipped message executes a write. That would miss drivers that prepare in a separate exchange, and writes in routines, which cannot be classified without a plan.
- **Test:** `resendBlockThatReadsDroppedColumn`, an expected failure.
