# F931: a write that never ran gets the 23505 that means success

- **Status:** Fixed.
- **Found by** the tester of admitted limits.
- **Symptom:** With a claimed key still set, pgx prepared an invalid `INSERT` of a batch whose cached `SET` had a new key, and got 23505.
- **Cause:** The error of a Parse was converted under the key of that moment, which need not be that of the write.
- **Fix:** The answer waits for the next message. It is 23505 only if that binds the statement, and otherwise the error of the Parse.
- **Cost:** A real resend that is prepared in a request of its own gets 42703 or the like if its original has dropped the name. The messages of both cases are the same, so the DETAIL says that the key has committed.
- **Test:** `TestDuplicateErrorIsGivenExactlyToResends`. The expected failure `F931` shows what remains.
