# F228: a writing routine in a subquery's targets ran for rows that the outer query rejects

- **Found by** the `connectors` tester.
- **Symptom:** `SELECT * FROM (SELECT phone, charge_rider(id) FROM riders) q WHERE phone = 'x'` returned one row, but charged every rider. PostgreSQL charges one.
- **Cause:** Only shared conditions on plain columns moved into a subquery, and none into a set operation.
- **Fix:** A subquery with side effects receives the conditions that PostgreSQL moves (`plan/volatile_subquery.go`): personal and volatile ones, those with an uncorrelated subquery, and those on computed columns. They pass `UNION`, `INTERSECT`, `GROUP BY`, `DISTINCT` and the partition keys of windows. Other subqueries, and programs before version 3, keep their plans.
- **Still different:** The `cursors` tester found that a condition without a column of the subquery stays outside, as does an `AND` that PostgreSQL first extracts from `NOT`, `OR` or an SQL function. A call in `ORDER BY` also runs again for an output that nests or duplicates it. No fix was attempted.
- **Tests:** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.
- **Cost:** A personal condition that moves no longer waits for the shared conditions that stay outside, so a row of another home that only those reject gives 42501.
