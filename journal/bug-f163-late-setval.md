# F163: setval got 57014 and applied later

- **Found by:** the `histories` tester.
- **Symptom:** A value that was drawn after the error was drawn again.
- **Cause:** The 40003 of its global write was reported as a timeout.
- **Fix:** Outside a block the client gets that 40003. Inside one the ID would pass for the block's, so the error remains. In both cases the session's next draw waits for the outcome. Other sessions can still draw before such a `setval` applies.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** None.

## Regression: one setval in a cut blocked all of its session's draws

- **Found by:** the `sessions` tester.
- **Cause:** The wait for the outcome was per session.
- **Fix:** It is per sequence.
- **Test:** `TestSetvalPrecedesDrawsUnlocksAndCommit`.
- **Remains:** Since `setval` precedes the commit, a request that writes, or that draws or releases a lock early after it, also gets 57014 or 55R01 while its `setval` may still apply.
