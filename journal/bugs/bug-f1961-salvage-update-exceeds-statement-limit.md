# F1961: a salvage load stops at a row with a repeated value and a large personal value

- **Status:** Fixed, unless the repeated value itself exceeds 8 MiB as text.
- **Found by** the tester of the operator's tools.
- **Symptom:** `load.sql` stopped with `statement has 10000103 bytes, above the limit of 8388608`.
- **Cause:** All personal values of such a row were literals of one `UPDATE`.
- **Fix:** A row of over 1 MiB is loaded alone, from a binary file. Its `UPDATE` has only the values that it repeats.
- **Test:** `TestSalvageLoadsARowWhoseTextExceedsTheLimitOfCopy`.
