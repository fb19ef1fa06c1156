# F1343: `unnest` copies its elements without a charge

- **Status:** Fixed. Replays are from cluster version 5.
- **Found by** the tester of the fixes to limits.
- **Symptom:** `unnest` of 50 references to one array of 30 MB took 3 GB, twice as much as before the fix of F968.
- **Cause:** Each row has a copy of one element of every argument, and that fix copied each again because it compared with their sum.
- **Fix:** The arguments of a set function must fit the statement's memory together, and a result is compared with the largest.
- **Cost:** Arguments of over 512 MiB in all get 54000, even if their elements are small.
- **Test:** `TestBuffersOfRepeatedValuesAreRefusedEarly`.
