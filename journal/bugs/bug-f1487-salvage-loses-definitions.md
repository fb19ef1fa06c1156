# F1487: a salvage of intact files exhausts a sequence, drops `NOT NULL`, and omits valid rows

- **Status:** Fixed for the sequence. Open for the other two, which the report states.
- **Found by** the tester of the operator's tools.
- **Symptom:** One explicit key of 2147483647 exhausted its `serial`. A `NOT NULL` personal column with a row abroad lost the constraint. A row that preceded a `NOT VALID` key on the key prefix was omitted as an orphan.
- **Cause:** The sequence always skipped its column's values. An export counts a foreign reference as NULL, since it cannot know that the other region will be loaded from its own export. Subject links are created before the rows.
- **Fix:** The column's values count only if a counter may be outdated.
- **Possible fix:** Create `NOT NULL` before the load, which would use the exemption of a dump, and add a link afterwards if its table has no personal column. Neither was attempted.
- **Test:** `TestSalvageKeepsAnIntactCounterBelowAnExplicitKey`. The expected failure `F1487` shows the constraint.
