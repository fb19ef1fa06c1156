# F228: a writing routine in a subquery's targets ran for rows that the outer query rejects

- **Found by** the `connectors` tester.
- **Symptom:** `SELECT * FROM (SELECT phone, charge_rider(id) FROM riders) q WHERE phone = 'x'` returned one row, but charged every rider. PostgreSQL charges one.
- **Cause:** Only shared conditions on plain columns moved into a subquery, and none into a set operation.
- **Fix:** A subquery with side effects receives the conditions that PostgreSQL moves (`plan/volatile_subquery.go`): personal and volatile ones, those with an uncorrelated subquery, and those on computed columns. They pass `UNION`, `INTERSECT`, `GROUP BY`, `DISTINCT` and the partition keys of windows. Other subqueries, and programs before version 3, keep their plans.
- **Second fix:** The `cursors` tester found further forms.
  - A condition that reads no row is tested once before a `FROM` clause with side effects, also a `WITH` query or a function (`one_time_filter.go`). A volatile one moves into the only subquery.
  - An `AND` is extracted from `NOT`, `OR` and SQL functions, as in `prepqual.c` (`implied_conjunct.go`).
  - A condition that rejects an outer join's NULL row is copied into a subquery on that side.
  - An output reads the value of a sort key with a volatile routine or `nextval` that it contains, unless it is personal.
- **Measured:** 2,725 generated queries returned PostgreSQL's rows. Their calls differed in 764 before, and in 378 of those afterwards.
- **Still different:** Dividing a personal `NOT` or `OR` would show other regions the result of each part, and recognizing equal literals would publish their equality, so neither is done.
  A condition stays outside if it is in the `ON` of an outer join or on its nullable side with a routine or a subquery, if it is volatile and the subquery has `UNION` or `GROUP BY`, or if it is a negated SQL function. Those need PostgreSQL's plan.
- **Tests:** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.
- **Cost:** A personal condition that moves no longer waits for the shared conditions that stay outside, so a row of another home that only those reject gives 42501.
