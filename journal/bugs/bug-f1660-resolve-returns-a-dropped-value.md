# F1660: `domicile.resolve` returned the value of a dropped column, even after an erasure

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to the purge.
- **Symptom:** A migration dropped a personal column and the table's subject key. An earlier reference resolved for 2.8 s after the subject's erasure, until the sweep reached its row.
- **Cause:** The function accepted a reference in any field of the stored row.
- **Fix:** It accepts only the fields of the table's personal columns.
- **Cost:** None.
- **Test:** `TestReferenceToADroppedColumnResolvesToNull`.
