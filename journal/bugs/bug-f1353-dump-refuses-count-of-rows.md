# F1353: `pg_dump` fails for a view with `count(t.*)` after its table has gained a column

- **Status:** Fixed. The fix of [F1431](bug-f1431-dump-turns-parenthesized-star-into-row.md) has replaced this one.
- **Found by** the tester of the fixes to imports and dumps.
- **Symptom:** The whole dump got 0A000. That was a regression of the fix of F849.
- **Cause:** The dump guessed from the parse tree what each name meant, and put a subquery in place of the table. A subquery has no primary key, no schema and no `NOT NULL` column.
- **Fix:** Tables stay in `FROM`. The planner reports each `*` and whole row that omits a column (`plan.TraceView`), and the dump replaces only those: by a column list, a row constructor under `IS NULL`, or a scalar subquery that builds the record. It plans the result, and compares its result columns and the sequence of the columns that it reads with those of the stored query. If they differ, it renames the later columns and compares again.
- **Cost:** A restored view evaluates a subquery for each such whole row. The dump still gets 0A000 if that row is both selected and a `GROUP BY` key, if an outer query takes a field from it, if a cast of `t.*` has no `AS`, or if a `*` covers the table and a subquery or a join alias with duplicate column names.
- **Tests:** `TestDumpKeepsTheMeaningOfDefinitions`, and `TestDumpRefusesWhatItCannotReproduce`, whose earlier view can be dumped, so it has one that groups by a whole row.
