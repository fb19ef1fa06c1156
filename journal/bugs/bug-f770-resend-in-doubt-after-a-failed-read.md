# F770: a resend gets 40003 after a failed read

- **Status:** Fixed.
- **Found by** an exactly-once check under disk and membership faults, with a `statement_timeout` of 30 ms.
- **Symptom:** A resend with a claimed idempotency key got 40003, and the status of that ID was `committed`. So two attempts of one key appeared committed, although only one was applied.
- **Cause:** 23505 waits until the original's calls of `setval` are published. Any failure to read their queue counted as an unpublished call, even if the original had none.
- **Fix:** The read's own error is returned, which says that nothing was applied. 40003 remains for a call that was found and could not be published.
- **Test:** `TestResendWhoseReadTimesOutIsNotInDoubt`.
