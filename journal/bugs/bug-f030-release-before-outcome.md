# F030: a lock was released while its holder's commit was in flight

- **Found by:** the `histories` tester.
- **Symptom:** After 40003 the next holder read the old value, and then the new one.
- **Cause:** The release was sequenced after a token that lacked the pending record.
- **Fix:** After 40003 the gateway follows the record's status in the background. Every later release of that session waits for it, renews its holds meanwhile, and is sequenced above its position.
- **Test:** `TestLocksAndStatusAfterAnUnknownOutcome`.
- **Cost:** A lock stays held while the outcome is in doubt.
