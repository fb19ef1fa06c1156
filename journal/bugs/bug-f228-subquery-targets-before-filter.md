# F228: a writing routine in a subquery's targets ran for rows that the outer query rejects

- **Found by** the `connectors` tester.
- **Symptom:** `SELECT * FROM (SELECT phone, charge_rider(id) FROM riders) q WHERE phone = 'x'` returned one row, but charged every rider. PostgreSQL charges one.
- **Cause:** Only shared conditions on plain columns moved into a subquery, and none into a set operation.
- **Fix:** A subquery with side effects receives the conditions that PostgreSQL moves (`plan/volatile_subquery.go`): personal and volatile ones, those with an uncorrelated subquery, and those on computed columns. They pass `UNION`, `INTERSECT`, `GROUP BY`, `DISTINCT` and the partition keys of windows. Other subqueries, and programs before version 3, keep their plans.
- **Sort keys:** The `cursors` tester found that a call in `ORDER BY` ran again for an output that nests or duplicates it. An output now reads the value of a sort key with a volatile routine or `nextval` that it contains, unless it is personal.
- **Tried and reverted:** Three rewrites for further forms that this tester found (966e3e30, 0294218f).
  - A condition that reads no row was tested once before a `FROM` clause with side effects. A volatile one moved into the only subquery.
  - An `AND` was extracted from `NOT`, `OR` and SQL functions, as in `prepqual.c`.
  - A condition that rejects an outer join's NULL row was copied into a subquery on that side.

  Of 2,725 generated queries, the calls differed from PostgreSQL's in 764 before, and in 378 with these rewrites and the reuse of sort keys. But the `rewrites` tester found that each rewrite can run a term without its guard,
  so that a routine charged every row or a guarded cast failed ([F332](bug-f332-condition-separated-from-guard.md)). That is worse than this bug. Moving only some of a query's conditions is unsafe, and moving all that PostgreSQL does needs its plan.
  Also, dividing a personal `NOT` or `OR` would show other regions the result of each part, and recognizing equal literals would publish their equality.
- **Still different:** A condition stays outside if it reads no column of the subquery, if PostgreSQL first extracts it from `NOT`, `OR` or an SQL function, in some outer joins, or if it is volatile and the subquery has `UNION` or `GROUP BY`.
  A personal output repeats the call of a sort key. The `rewrites` tester also found that `SELECT nextval('s'), nextval('s') FROM t ORDER BY 1` draws twice for a row, where PostgreSQL returns one value in both columns. No fix was attempted for that.
- **Tests:** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.
- **Cost:** A personal condition that moves no longer waits for the shared conditions that stay outside, so a row of another home that only those reject gives 42501.

## Outcome

Not a bug, by PostgreSQL 15's manual.

| Clause of the issue | Decision |
|---|---|
| The outer condition reads no column of the subquery | Undefined. The page on `SELECT` computes `FROM` before `WHERE`, which gives Domicile's count, and says that outer conditions might be used to optimize a subquery |
| It hides an `AND` in `NOT`, `OR` or an SQL function | Undefined, by the same page and by section 4.2.14 |
| It stays outside an outer join, a `UNION` or a grouping | Undefined: moving it is that optional optimization |
| A personal output contains a call from `ORDER BY` | Undefined. The call is written twice. The page on `SELECT` says when outputs are evaluated, and not that equal calls share a value |
| Two outputs are the same `nextval` that `ORDER BY` names | Undefined. "Function Volatility Categories" has a volatile function evaluated wherever its value is needed, and allows merging calls only for a stable one |

The page on `SELECT` defines that a `WITH` query with side effects runs once, and that outputs which are not keys run after the sort and `LIMIT`. The suite `rewrites` in `difftest` checks both.
