# F185: a routine that writes ran for rows that a later condition rejects

- **Found by** the `applications` tester.
- **Symptom:** `WHERE try_charge(id) AND status = 'due'` charged every invoice, but only the due ones with an index or in PostgreSQL.
- **Cause:** Conditions ran in written order, and PostgreSQL sorts them by cost.
- **Fix:** A condition that calls a routine with side effects runs last. Other routines keep their position, since stored queries may use one to guard a cast. Programs before version 3 keep the order.
- **Test:** The suite `rewrites` in `difftest`, and `TestVersion2KeepsTheOrderOfConditions`.
- **Cost:** None.
- **Regression:** The `expressions` tester found that `try_charge(id) AND has_charge(id)` then charged nothing. A later routine or subquery now keeps its written position (`rewrites`).
- **Second regression:** The `rebuilds` tester found that `try_charge(id) AND EXISTS (...)` then charged every row although the uncorrelated subquery was empty. A subquery that PostgreSQL evaluates or hashes once now precedes the call (`rewrites`).
- **Inlined functions:** That tester also found that an SQL function which PostgreSQL inlines, such as `is_even(id)`, still followed the call. The planner now applies PostgreSQL's conditions for inlining, and `COST`, to estimate the routines of a condition (`condition_cost.go`; `rewrites`).
- **Inlined `AND`:** In a condition with side effects, its operands are copied into the caller and ordered separately (`inlined_conjunction.go`; `rewrites`).
- **Tried and reverted:** Extracting an `AND` from `NOT`, from `OR` and from an SQL function with random values (966e3e30). The `rewrites` tester found that this separates a term from its guard, so that a routine charged every row
  or a guarded division failed ([F332](bug-f332-condition-separated-from-guard.md)), which is worse than this bug. PostgreSQL also extracts a repeated guard with a literal, but recognizing equal literals would publish their equality.
- **Tried and failed:** Sorting all conditions by their estimates (branch `attempt-f185`). It matched PostgreSQL after a guard of `COST 1000`, two routines or `EXISTS`. But `(SELECT t.id = 1) AND charge(id)` and `id > ALL (VALUES ...) AND charge(id)`
  then charged every row, which PostgreSQL does not: a subquery's cost needs its statistics. The previous manual also says that `COST` changes nothing, so a stored guard with a high one would stop guarding.
- **Still different:** Operators count nothing, since an estimate that differs from PostgreSQL's by one cast would reorder two routines that it leaves in written order. An `AND` inside `NOT` or `OR`, or with personal values, random draws, intermediate registers or over 1,024 terms, is not divided, and an earlier routine or subquery never moves behind the call. The manual states this rule.

## Outcome

Not a bug. Section 4.2.14 of PostgreSQL 15's manual, "Expression Evaluation Rules", leaves the order of subexpressions undefined. It warns against side effects in `WHERE` and `HAVING`, and allows any Boolean reorganization there.

| Clause of the issue | Decision |
|---|---|
| The call follows a costlier routine | Undefined: both are operands of an `AND` in `WHERE`, and `COST` is an estimate for the planner |
| It follows a correlated subquery | Undefined, for the same reason |
| An `AND` in `NOT` or `OR` is not divided | Undefined: the section permits that reorganization, and does not require it |
| An `AND` in an SQL function is not divided | Undefined: without inlining it is an ordinary expression, whose operands have no order |

The section defines that `CASE` forces the order. The suite `rewrites` in `difftest` checks that.
