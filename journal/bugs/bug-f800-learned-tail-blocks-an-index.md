# F800: a learned tail lets one transaction in doubt block most rows of an index

- **Status:** Fixed, except for [F1613](bug-f1613-learned-tail-blocks-a-unique-index.md).
- **Found by** the tester of the write and read paths.
- **Symptom:** Sessions had contended for the highest entry of an index on `(home, city, earnings)`. In a later cut, one call for the lowest entry was in doubt, and 4,999 of 5,000 rows got 55P03. `74db538` is not affected.
- **Cause:** `Movement.Learn` takes an updated index column after the first for a counter that numbers rows. The hint never lapses, and `buildFootprint` declares a write from each later call's entry to the end of its prefix.
- **Fix:** An attempt that crosses a border or follows a pending write scans each tail that it would declare for an insert. If that holds over 32 rows, it declares the single keys of a lookahead instead, and an updated index column learns a window at its next stale guess. Rows that their last key column numbers need no scan.
- **Tried:** A window instead of the tail also covers other rows, and 44% of the attempts on hot rows with an indexed counter were stale. Giving every updated index column only a lookahead collapsed such a row ([F1610](bug-f1610-indexed-counter-collapses-hot-row.md)).
- **Cost:** A tail can still block up to 32 rows, and other inserts. A window blocks the rows whose values lie in it, as before.
- **Tests:** `TestUpdatedIndexColumnGetsASpanOnlyAboveOtherRows` and `TestSpanOfTheHighestEntryIsOmittedBelowOtherRows`.
