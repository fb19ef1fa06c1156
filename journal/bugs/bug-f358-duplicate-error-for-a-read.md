# F358: a read that does not compile got the 23505 of a duplicate

- **Status:** Fixed.
- **Found by** a developer, while working on [F357](bug-f357-duplicate-error-for-another-key.md).
- **Symptom:** With a claimed key set, `SELECT get_double(missing)` got 23505 instead of 42703, although the function only reads.
- **Cause:** Without a plan, a call of any routine counted as a write.
- **Fix:** A function that exists and writes in no branch counts as a read, so the failure also leaves the key set. If the original has made it so, a resend that compiles is a read too. An unknown routine, and any after DDL of the open transaction, still counts as a write.
- **Cost:** None.
- **Test:** `TestFailedReadIsADuplicateOnlyBeforeAWriteWithItsKey`.
