# F1593: the index of owners takes quadratic time in the updates of one row

- **Status:** Obsolete, since the fix of F942 was undone. No release had it.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** A row got 2,000 personal values before its owner column was filled and declared. Every erasure in the owner's table then got 40003 for over 90 s.
- **Cause:** For each change, the builder visited all later versions of its row until one had an owner.
- **Fix:** The index is removed. The second fix of F942 follows a value only until its row loses it.
- **Test:** None.
