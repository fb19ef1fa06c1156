# F1903: the holder limit starves a cross-border write of rows that share a hot personal value

- **Status:** Fixed for rows that keep their value. Open for a copy. It is a regression of F1800, whose fix stays, since that bug crashed all nodes of a home at each restart.
- **Found by** the tester of the fixes to memory bounds.
- **Symptom:** eu replaced a value a few times a second, which eight rows held. An update of those rows from au took 2.2 s instead of 0.3 s, and some timed out.
- **Cause:** A replay may store a value that its dry run has not measured in only four rows, and each retry measures a value that is outdated a round trip later.
- **Fix:** A row may always keep a value that it has.
- **What remains:** A write that copies such a value to five or more rows still retries until the value rests for a round trip. A higher limit multiplies a value of up to 64 MiB.
- **Test:** `TestReplayLetsManyRowsKeepAnUnmeasuredValue`. The expected failure `F1903` shows what remains.
