# F174: COMMIT got 40001 because a routine skipped a draw

- **Found by:** the `histories` tester.
- **Symptom:** No returned result depended on the concurrent write.
- **Cause:** Draws were matched by their number in the transaction, so all later ones changed.
- **Fix:** That of [F019](bug-f019-discarded-attempt.md): `COMMIT` matches draws by statement and sequence.
- **Test:** `TestDiscardedAttemptLeavesNoSessionState`.
- **Cost:** None.
