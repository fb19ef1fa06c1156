# F1430: a conversion at the end of an initial copy is not sent

- **Status:** Fixed. It was a regression of the fix of F1123, at cluster version 5 only.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A column was converted after a slot had sent the last step of its initial copy, and before the subscriber had applied it. A subscriber that was converted first kept the old values.
- **Cause:** The slot omitted rewrites once it had sent the copy, while `copy_pending` was true until the confirmation.
- **Fix:** Once the consumer has confirmed the copy, the slot stores a step. That step ends both `copy_pending` and the sending of rewrites, at the same position for every gateway.
- **Cost:** One more write of the slot's state.
- **Test:** `TestConversionIsSentUntilTheInitialCopyIsConfirmed`.
