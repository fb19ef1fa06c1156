# F1700: a salvage during a move of buckets exports values that never existed

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** A replayed transaction had summed a range of a moved bucket. The export had 137 instead of 98, and its report said `complete`.
- **Cause:** The replay took a range's rows from each checkpoint that stored them. An old owner keeps the moved rows until phase Deleting, so they were read twice.
- **Fix:** It takes only the rows of the buckets that a checkpoint owns. It also ignores the inputs that a node has retained from before a switch, which are those of other buckets. That part comes from reading, and has no test.
- **Test:** `TestSalvageReadsEachRowOnceAfterASwitchOfBuckets`.
