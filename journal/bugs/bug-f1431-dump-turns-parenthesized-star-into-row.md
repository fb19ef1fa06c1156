# F1431: a dump changes a view with a whole row in a subquery

- **Status:** Fixed.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A view's subquery has `DISTINCT(r.*)` or `r.* AS name`, and the table gains a column. The restored view returns other values.
- **Cause:** `rewrite` replaces only the tokens `r.*`, so the parentheses make a row and the alias renames the last column. `verifyQuery` checks only the outermost columns and the reads. Salvage probably shares it.
- **Fix:** The planner records the binding of each FROM item, reference and `*` on the parse tree, and `plan.HideLaterColumns` rewrites the tree from that record and formats it. It binds the result, and accepts it only if the digests of all expressions, joins and queries are those of the original. A whole row becomes `(SELECT x FROM (SELECT r.a, r.b) x)`, which a view of cluster version 5 binds as a whole row, so the plans are equal and no form needs a special case. Salvage uses the same function.
- **Rejected:** A view option that carries the visible columns. It is exact, but PostgreSQL could not load it.
- **Cost:** The restored view has another text, without comments. The dump gets 0A000 if a `*` covers both a column that `USING` has computed and another of that name, or if `pg_query.Deparse` cannot reproduce the tree.
- **Tests:** `TestExportedViewsIgnoreLaterColumns`, the seeded `TestGeneratedViewsKeepTheirRowsInAnExport`, and `TestDumpKeepsTheMeaningOfDefinitions`, which also loads into PostgreSQL.
