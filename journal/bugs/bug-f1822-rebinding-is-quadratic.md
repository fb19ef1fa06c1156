# F1822: the rewrite takes quadratic time in the updates of one owner

- **Status:** Fixed. It came with the fix of F942, so no release had it.
- **Found by** the tester of the fixes to backups.
- **Symptom:** An owner in a table without personal columns had many versions and many archived values. Erasures got 40003 past the purge deadline.
- **Cause:** For each value, the search for a deletion of the owner read all its later versions.
- **Fix:** The temporary store lists deletions under a key of their own, so the search is one seek.
- **Test:** `TestSearchForTheDeletionOfAnOwnerSkipsItsUpdates`. The history `reused` of `TestErasureAwaitsTheChangesWhoseOwnerIsUnknown` needs that search.
