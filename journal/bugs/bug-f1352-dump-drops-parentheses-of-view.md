# F1352: a dump drops the parentheses of a view

- **Status:** Fixed. The fix of [F1431](bug-f1431-dump-turns-parenthesized-star-into-row.md) has replaced this one.
- **Found by** the tester of the fixes to imports and dumps.
- **Symptom:** `(a AND b) IS NULL` was restored as `a AND b IS NULL`, if a table of the view had gained a column. That was a regression of the fix of F849.
- **Cause:** The dump changed the parse tree, and `pg_query.Deparse` omits some parentheses.
- **Fix:** It edits only the tokens of the references and aliases that must change, and keeps the rest of the text.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`, view `parenthesized`.
