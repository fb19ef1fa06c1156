# F800: a learned tail lets one transaction in doubt block most rows of an index

- **Status:** Open.
- **Found by** the tester of the write and read paths.
- **Symptom:** Sessions had contended for the highest entry of an index on `(home, city, earnings)`. In a later cut, one call for the lowest entry was in doubt, and 4,999 of 5,000 rows got 55P03. `74db538` is not affected.
- **Cause:** `Movement.Learn` takes an updated index column after the first for a counter that numbers rows. The hint never lapses, and `buildFootprint` declares a write from each later call's entry to the end of its prefix.
- **Possible fix:** Learn no tail for a relation in which the program also deletes a key, and add one only if few rows lie above the call's key.
- **Test:** The expected failure `F800`.
