# F1553: a write logs all columns of `pg_stat_activity` that a `*` covers

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** `EXISTS (SELECT * FROM pg_stat_activity)` in a cross-border write sent the application names abroad.
- **Cause:** The planner counts a column as read once a `*` has expanded to it, even if nothing uses it.
- **Fix:** The planner notes which outputs of a view, a subquery or a common table only copy a column. The scan asks for a column only if it, or one of its copies, has another use.
- **Limit:** A column counts as used in an expression, a whole row, a set operation or a grouped query, even if the statement discards that result.
- **Test:** `TestWriteLogsNoStatisticsThatAStarOnlyCopies`.
