# F1900: the truncation of a referencing table waits for homes that never send it

- **Status:** Fixed. It was a regression of F1684, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** After `TRUNCATE coupons` alone, the slot of eu sent nothing while us was cut off.
- **Cause:** The wait followed every foreign key, although another home names a table only beside its truncated parent.
- **Fix:** It follows only the parents whose truncation the other slot has yet to confirm.
- **Test:** `TestTruncationOfOnlyAReferencingTableAwaitsNoOtherHome`.
