# F800: a learned tail lets one transaction in doubt block most rows of an index

- **Status:** Fixed.
- **Found by** the tester of the write and read paths.
- **Symptom:** Sessions had contended for the highest entry of an index on `(home, city, earnings)`. In a later cut, one call for the lowest entry was in doubt, and 4,999 of 5,000 rows got 55P03. `74db538` is not affected.
- **Cause:** `Movement.Learn` takes an updated index column after the first for a counter that numbers rows. The hint never lapses, and `buildFootprint` declares a write from each later call's entry to the end of its prefix.
- **Fix:** An index entry whose deleted key rises with the inserted one gets no span, only the single keys of a lookahead. A table that only receives inserts can learn such a tail too. So an attempt that crosses a border or follows a pending write scans each span that it would declare for an insert, and omits it if it holds over 32 rows. Rows that their last key column numbers need no scan.
- **Tried:** A window instead of the tail also covers other rows, and 44% of the attempts on hot rows with an indexed counter were stale.
- **Cost:** With the lookahead, 18% of them were stale, against 1% with the tail (single runs at 450 calls a second, on a busy machine). A span for inserts can still block up to 32 rows, and other inserts.
- **Tests:** `TestUpdatedIndexColumnGetsNoSpan` and `TestSpanOfTheHighestEntryIsOmittedBelowOtherRows`.
