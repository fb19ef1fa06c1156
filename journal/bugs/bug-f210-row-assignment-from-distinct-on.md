# F210: the assignment of a row took a row that DISTINCT ON had discarded

- **Found by** the `connectors` tester.
- **Symptom:** `UPDATE ... SET (a, b) = (SELECT DISTINCT ON (k) ... ORDER BY k, at DESC)` stored the oldest row of the group instead of the newest.
- **Cause:** The assignments read the subquery's output registers after its end, and `DISTINCT` computes the rows that it discards there too. Other subqueries evaluate their result while the row is current.
- **Fix:** Such a subquery restores its returned row when it ends. Programs before version 3 keep their result.
- **Tests:** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.
- **Cost:** None.
