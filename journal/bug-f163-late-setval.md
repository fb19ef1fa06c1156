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

## Open: a contended transaction with two calls of setval gets 57014

- **Found by:** the `replay` tester.
- **Symptom:** `setval(s, 1, false); UPDATE t SET n = nextval(s); setval(s, 100000)` in one string, beside 10 inserts a second, gets 57014 with regions br and au. With eu and au it commits after 9.7 s. Without the inserts it takes 1.7 s.
- **Cause (by reading):** Each retry needs more draws, gets `ErrSupersededReset` and repeats both global writes, so its guess is stale again.
- **Fix:** None tried. `bd2cc5f` commits after 6 s, but gave duplicate numbers for this form, so the error is the safer result.
- **Test:** None.
