# F800: a learned tail lets one transaction in doubt block most rows of an index

- **Status:** Fixed.
- **Found by** the tester of the write and read paths.
- **Symptom:** Sessions had contended for the highest entry of an index on `(home, city, earnings)`. In a later cut, one call for the lowest entry was in doubt, and 4,999 of 5,000 rows got 55P03. `74db538` is not affected.
- **Cause:** `Movement.Learn` takes an updated index column after the first for a counter that numbers rows. The hint never lapses, and `buildFootprint` declares a write from each later call's entry to the end of its prefix.
- **Fix:** An index entry whose deleted key rises with the inserted one gets no tail. An attempt that crosses a border or follows a pending write also scans each span that it would declare for an insert. If that holds over 32 rows, the relation gets no span. That covers a table that only receives inserts, and the window over a dense column. Rows that their last key column numbers need no scan.
- **Cost:** One scan of up to 33 rows for each such span. A contended row with an indexed counter has a window instead of a tail, so more of its attempts are stale. A call in doubt can still block the up to 32 rows of a span, and inserts into it.
- **Tests:** `TestUpdatedIndexColumnGetsNoTail` and `TestSpanOfTheHighestEntryIsOmittedBelowOtherRows`.
