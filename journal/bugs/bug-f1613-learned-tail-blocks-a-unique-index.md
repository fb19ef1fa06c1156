# F1613: F800 remains if the rising integer is the last element of its key

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** With a unique index and steps above 256, or with insertions into such a primary key, one call in doubt blocked thousands of rows above its own.
- **Cause:** `OmitOccupiedSpans` takes such a key for a numbered row, and skips its scan.
- **Possible fix:** Scan every tail of a slow attempt. That adds a scan to each cross-border posting of a ledger, so it needs a measurement.
- **Test:** The expected failure `F1613`.
