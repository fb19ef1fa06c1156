# F358: a read that does not compile gets the 23505 of a duplicate

- **Found by** a developer, while working on [F357](bug-f357-duplicate-error-for-another-key.md).
- **Symptom:** With a claimed key set, `SELECT get_double(missing)` gets 23505 instead of 42703, although the function only reads.
- **Cause:** Without a plan, a call of any routine counts as a write.
- **Fix:** Open, and not attempted. The original may have dropped or replaced the routine, so its current definition does not show whether the statement is a resend.
- **Test:** `callRoutineInFailedReadWithClaimedKey`, an expected failure.
