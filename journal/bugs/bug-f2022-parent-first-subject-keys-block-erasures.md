# F2022: subject keys that are declared parent first block erasures

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Accounts, which had no personal column, got a subject key to riders. A backed-up card's token was replaced, and cards got a subject key to accounts. The card's owner was unknown, so every erasure of a rider stayed pending.
- **Cause:** No value depended on the first key, so the nodes kept no copy of the rows as of it. The rewrite then required the card to be unchanged since that time.
- **Fix:** The copy as of the key that connects a row to a link stands for that link too.
- **Test:** `TestReencryptionNeedsNoCaptureOfALinkThatReachedNoValue`.
