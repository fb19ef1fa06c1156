# F202: a resent block failed on the effects of its original

- **Found by:** the `records` tester.
- **Symptom:** A keyed payment that was resent in a block got 23514 for the balance that its original had spent, instead of 23505.
- **Cause:** The key was checked at a position below the block's snapshot.
- **Fix:** The check covers the snapshot.
- **Test:** `TestResentBlockChecksItsKeyOnItsSnapshot`.
- **Cost:** The first write of a keyed block waits until its region's log has reached the snapshot.
