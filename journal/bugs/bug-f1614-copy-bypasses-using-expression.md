# F1614: a running `COPY` bypassed a conversion's `USING` expression

- **Status:** Fixed by undoing the fix of F952. No release has this.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** After `USING amount / 100.0`, 20,000 rows that had been sent in cents were stored unconverted.
- **Cause:** The buffered fields were parsed as the new type.
- **Test:** `TestCopyUsesTheColumnOrderOfTheTableThatItWrites`.
