# F920: a resend that takes a lock fails on the effects of its original

- **Status:** Fixed.
- **Found by** the tester of histories.
- **Symptom:** The resend of a committed payment got "insufficient funds" instead of 23505.
- **Cause:** The key was checked before the write. The wait for a lock then moved the snapshot above the original.
- **Fix:** The key is checked again after each statement in which the snapshot has moved, and 23505 replaces the result or the error.
- **Cost:** One more read for each such move in a transaction with a key.
- **Test:** `TestDuplicateErrorIsGivenExactlyToResends`.
