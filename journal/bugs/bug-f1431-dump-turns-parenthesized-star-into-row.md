# F1431: a dump changes a view with a whole row in a subquery

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A view's subquery has `DISTINCT(r.*)` or `r.* AS name`, and the table gains a column. The restored view returns other values.
- **Cause:** `rewrite` replaces only the tokens `r.*`, so the parentheses make a row and the alias renames the last column. `verifyQuery` checks only the outermost columns and the reads. Salvage probably shares it.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
