# F2024: the gap of a salvaged sequence ignores the ranges of the other regions

- **Status:** Fixed. It was a gap in the fix of F1605.
- **Found by** the tester of that fix.
- **Symptom:** The second region drew exported keys from its first value on, and got 23505.
- **Cause:** The search assumed that all values are drawn consecutively from the counter.
- **Fix:** It starts at the next value of each region, and repeats until no region would soon meet a key.
- **Cost:** One scan of the table for each such move.
- **Test:** `TestSalvageImportsAnErasedRowIntoTheSchemaOfAnotherRegion`.
