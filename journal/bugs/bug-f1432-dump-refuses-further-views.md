# F1432: a dump refuses further forms of views

- **Status:** Fixed.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** After a table gains a column, a dump gets 0A000 for a view with `DISTINCT(r.*)`, `r.* AS name`, a repeated expression of a whole row, or `(r).field` beside a new personal column.
- **Cause:** The first two are F1431. Each repeated row becomes its own subquery, and those are not equal. The row of the last form is not rewritten. The alias and the field are regressions from the fix of F849.
- **Fix:** That of [F1431](bug-f1431-dump-turns-parenthesized-star-into-row.md).
- **Tests:** `TestExportedViewsIgnoreLaterColumns`.
