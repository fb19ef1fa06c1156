# F1611: a cast of 'now' counts as immutable, so updates skip its `CHECK`

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** An update of another column committed after the row had expired. PostgreSQL gives 23514. Before the fix of F1126, every insertion into that table failed.
- **Cause:** Only casts of text to `timestamptz` are stable.
- **Possible fix:** Make the cast of a constant clock keyword stable.
- **Test:** The expected failure `F1611`.
