# F1826: an earlier subject key to the same table hides an unknown owner

- **Status:** Fixed. It came with the fix of F942, so no release had it.
- **Found by** the tester of the fixes to backups.
- **Symptom:** The subject key of cards moved to another column, which had been NULL for the whole life of an overwritten value. The rider's erasure was acknowledged, and a restore returned the value.
- **Cause:** Any subject in the parent's table counted as the owner through the new link.
- **Fix:** A link that the catalog has must itself lead to the owner.
- **Test:** The history `replaced` of `TestErasureAwaitsTheChangesWhoseOwnerIsUnknown`.
