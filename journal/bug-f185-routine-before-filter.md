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
- **Still different:** Operators count nothing, since an estimate that differs from PostgreSQL's by one cast would reorder two routines that it leaves in written order. An `AND` with personal values, random draws, intermediate registers or over 1,024 terms is not divided, and an earlier routine never moves behind the call. The manual states this rule.
