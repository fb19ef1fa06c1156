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

## The same in a block or a write

- **Fix:** Every statement whose `setval` has an unknown outcome gets 40003. If the statement has failed, its ID is `pending` until the `setval` is decided, and then `aborted`. As in PostgreSQL, that does not undo the `setval`.
- **Test:** `TestSetvalRepeatsNoValueByItself`. `TestLocksAndStatusAfterAnUnknownOutcome` now requires no row after this 40003 too.
- **Cost:** The client must ask for the status before it retries.
- **Regression:** A migration that added a `serial` column panicked in a session that had called no such function. The suite `migrations` in `difftest` showed it.
