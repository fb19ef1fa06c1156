# F1553: a write logs all columns of `pg_stat_activity` that a `*` covers

- **Status:** Open, as the limit of the fix of F941. No fix was attempted: the planner would have to unmark the columns of the subquery outputs that it drops.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** `EXISTS (SELECT * FROM pg_stat_activity)` in a cross-border write sent the application names abroad.
- **Cause:** The planner counts a column as read once a `*` has expanded to it, even if nothing uses it.
- **Test:** The expected failure `F1553`.
