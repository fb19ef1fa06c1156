# F1241: a transaction in doubt that only reads a truncated table keeps its erased values

- **Status:** Open. It is what remains of [F923](bug-f923-cut-keeps-dropped-values.md), and is listed under that ID.
- **Found by** the tester of growth, who checked that fix.
- **Symptom:** A cut began just as a `TRUNCATE` took effect. A write in doubt had summed a shared column of that table. An erasure was acknowledged, and all nodes of the region stored its value 70 s later, with a deadline of 10 s. Without the `TRUNCATE` it left in time.
- **Cause:** `releaseRetainedSpans` keeps the declared rows with their personal values, and one scan declares the whole table. An erasure cannot name the rows of a dropped relation.
- **Possible fix:** Retain only the shared columns of the rows whose personal values no pending transaction can copy, as for [F731](bug-f731-rows-in-doubt-at-a-switch.md).
- **Test:** The expected failure `F923`, which has a reader in doubt.
