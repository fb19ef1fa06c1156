# F2020: a salvage moves an intact sequence out of its column's range, or off its stride

- **Status:** Fixed. It was a regression of the fix of F1605, which no release has.
- **Found by** the tester of the fixes to salvage.
- **Symptom:** Insertions into the new cluster got 22003, or two disjoint sequences returned the same values.
- **Cause:** The search for the longest gap took any default that names the sequence, any key, and the limit of the sequence instead of the column's.
- **Fix:** Only a default that is `nextval` counts, and only the keys that the sequence can draw into that type. The search ends at the first gap of 65,536 values.
- **Tests:** `TestSalvageSkipsTheKeysThatALostSetvalMayHaveSkipped` and `TestKeyHistogramFindsTheFirstSufficientGap`.
