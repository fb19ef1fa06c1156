# F1611: a cast of 'now' counts as immutable, so updates skip its `CHECK`

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** An update of another column committed after the row had expired. PostgreSQL gives 23514. Before the fix of F1126, every insertion into that table failed.
- **Cause:** Only casts of text to `timestamptz` are stable.
- **Fix:** A cast of a string to a date or a time is marked as one that may read the clock. An update always tests a `CHECK` that has one, and an index refuses one of a constant that cannot be folded. An index on `text_column::date` stays valid, and refuses a keyword in the column.
- **Test:** The suite `conversions` in `difftest`.
