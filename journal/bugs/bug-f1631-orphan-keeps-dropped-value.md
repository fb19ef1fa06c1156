# F1631: `purged_at` was set while an orphaned row held the subject's value in a dropped column

- **Status:** Fixed, with one limit. No release had it.
- **Found by** the tester of the fixes to schema work and deferred calls.
- **Symptom:** After `DROP COLUMN` of the last personal column, `DISABLE TRIGGER ALL` on the parent and the deletion of a parent row, an erasure got `purged_at` while all nodes stored the value.
- **Cause:** A link may be disabled once no personal column depends on it. The fix of F1441 took only a removed link for a reason to wait for the pass.
- **Fix:** Erasures also wait if a link is deferrable, or either of its tables has ever had `DISABLE TRIGGER ALL`. Cluster version 4 does not count those statements, so there they wait for every pass, as in `a83b7af`.
- **Limit:** The catalog has no trace of a table that was disabled and enabled again at version 4. An orphan from that time can be missed if the upgrade is finalized before the pass ends. This is from the code, and was not run.
- **Cost:** `purged_at` is later for such tables, and before the finalization.
- **Test:** `TestUnenforcedLinkHidesDroppedValuesFromErasures`.
