# F2275: a different request under the same idempotency key gets 23505

- **Status:** Open. No fix was attempted.
- **Symptom:** If an argument repeats a personal value, a request with the same text and other shared arguments counts as a resend.
- **Cause:** The digest of such a request omits all its arguments.
- **Test:** The expected failure `F2275`.
