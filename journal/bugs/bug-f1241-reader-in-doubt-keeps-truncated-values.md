# F1241: a transaction in doubt that only reads a truncated table keeps its erased values

- **Status:** Fixed from cluster version 5, with the limit of [F731](bug-f731-rows-in-doubt-at-a-switch.md).
- **Found by** the tester of growth, who checked that fix.
- **Symptom:** A cut began just as a `TRUNCATE` took effect. A write in doubt had summed a shared column of that table. An erasure was acknowledged, and all nodes of the region stored its value 70 s later, with a deadline of 10 s. Without the `TRUNCATE` it left in time.
- **Cause:** `releaseRetainedSpans` keeps the declared rows with their personal values, and one scan declares the whole table. An erasure cannot name the rows of a dropped relation.
- **Fix:** The pass of F731 also covers the retained rows of dropped relations.
- **Test:** `TestDroppedRowsInDoubtKeepOnlyTheValuesThatMayBeCopied`. The expected failure `F923` shows what remains.
