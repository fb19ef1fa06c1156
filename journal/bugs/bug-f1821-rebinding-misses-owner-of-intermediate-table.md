# F1821: the rewrite omits the owner of a value's parent

- **Status:** Fixed. It came with the fix of F942, so no release had it.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Cards got a subject key to accounts, which had one to riders and had been rewritten. A rider's erasure was acknowledged, and a restore returned a card's overwritten token.
- **Cause:** The account had no row at the value's positions, so the path ended there without an error.
- **Fix:** A position proves an owner only if every row of its path exists. Otherwise the owner is unknown, and the erasures stay pending (F942).
- **Test:** The history `intermediate` of `TestErasureAwaitsTheChangesWhoseOwnerIsUnknown`.
