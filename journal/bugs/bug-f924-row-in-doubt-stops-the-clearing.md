# F924: a row in doubt stopped the removal of a dropped column from all later rows

- **Status:** Fixed from cluster version 5 on, except for the limit below. The known issues list that with F923, whose test shows only a dropped table.
- **Found by** the tester of histories.
- **Symptom:** In a cut, all nodes kept the dropped values of the rows after one whose update was in doubt.
- **Cause:** The pass has one cursor, and its step got 55P03 until the heal.
- **Fix:** A node whose step gets 55P03 clears the rest of the table outside the quarantine, with steps that store no progress. The pass visits those rows again once it can continue, so its format is unchanged.
- **Limit:** The rows in doubt keep their values until the heal. So do up to 500 rows of a step that was sequenced behind one before the quarantine began. `purged_at` waits for them.
- **Cost:** During such a cut, each node of the region scans the rest of the table once.
- **Test:** `TestRowInDoubtDoesNotKeepTheDroppedValuesOfLaterRows`.
