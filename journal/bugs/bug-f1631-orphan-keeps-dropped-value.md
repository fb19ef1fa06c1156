# F1631: `purged_at` was set while an orphaned row held the subject's value in a dropped column

- **Status:** Fixed. No release had it.
- **Found by** the tester of the fixes to schema work and deferred calls.
- **Symptom:** After `DROP COLUMN` of the last personal column, `DISABLE TRIGGER ALL` on the parent and the deletion of a parent row, an erasure got `purged_at` while all nodes stored the value.
- **Cause:** A link may be disabled once no personal column depends on it. The fix of F1441 took only a removed link for a reason to wait for the pass.
- **Fix:** Erasures also wait if a link is deferrable, or either of its tables has ever had `DISABLE TRIGGER ALL`. Cluster version 4 does not count those statements, so they wait for every pass over a linked table that has dropped a personal column at that version.
- **Follow-up:** That wait first ended with the finalization, even during a pass. The table now counts the drops from version 5 on, which tells whether it has had an earlier one.
- **Cost:** `purged_at` is later for such tables, also at their later drops.
- **Test:** `TestUnenforcedLinkHidesDroppedValuesFromErasures`.
