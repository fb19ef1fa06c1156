# F1610: the fix of F800 collapsed a hot row that has an indexed counter

- **Status:** Fixed.
- **Found by** the tester of the fixes to SQL.
- **Symptom:** With a third of the calls cross-border, 591 of 3,000 committed, against 2,981 on `a83b7af`. No release has this.
- **Cause:** An updated index column got no span, and a lookahead predicts only its own call's amount.
- **Fix:** It gets a tail or a window again. F800's scan omits only a tail that holds over 32 rows.
- **Test:** `TestUpdatedIndexColumnGetsASpanOnlyAboveOtherRows`.
