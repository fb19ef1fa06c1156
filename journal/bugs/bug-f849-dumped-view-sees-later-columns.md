# F849: a dumped view sees the columns that its tables have gained

- **Status:** Fixed.
- **Found by** the tester of connectors.
- **Symptom:** After a restore, a later column captured an outer reference, entered a `NATURAL JOIN` or a whole row, or made a name ambiguous.
- **Cause:** The dump had the view's original text, and handled only a `*` of its result.
- **Fix:** The dump lists the visible columns in place of each `*` and whole row over such a table or view, and renames the later columns if a name would reach one. It plans the result, and gets 0A000 unless that reads and returns the same columns. The first fix caused [F1352](bug-f1352-dump-drops-parentheses-of-view.md), [F1353](bug-f1353-dump-refuses-count-of-rows.md) and [F1361](bug-f1361-dump-misses-table-named-as-cte.md).
- **Cost:** The restored view has another text, and evaluates a subquery for each whole row.
- **Tests:** `TestDumpKeepsTheMeaningOfDefinitions`, which also restores into PostgreSQL, and `TestDumpRefusesWhatItCannotReproduce`.
