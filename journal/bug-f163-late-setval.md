# F163: setval got 57014 and applied later

- **Found by:** the `histories` tester.
- **Symptom:** A value that was drawn after the error was drawn again.
- **Cause:** The 40003 of its global write was reported as a timeout.
- **Fix:** Outside a block the client gets that 40003. Inside one the ID would pass for the block's, so the error remains. In both cases the session's next draw waits for the outcome. Other sessions can still draw before such a `setval` applies.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** None.
