# F201: a closed session's lock was renewed until the next global write

- **Found by:** the `records` tester. The fix of F030 had caused it.
- **Symptom:** A holder's global write was lost in a short cut. Its lock was still held 150 s after its connection had closed.
- **Cause:** The lock was renewed until that write was decided, which takes a later batch, and an idle global log has none.
- **Fix:** A release that waits no longer renews the hold, which then expires behind its fence (F190). The wait for an outcome also adds that batch itself, since a session's next draw waits for its lost `setval` in the same way.
- **Test:** `TestLockOfAClosedSessionOutlastsNoLostWrite`. No test covers the draw, which takes 70 s.
- **Cost:** Such a lock is free only after about 15 s.
