# F185: a routine that writes ran for rows that a later condition rejects

- **Found by** the `applications` tester.
- **Symptom:** `WHERE try_charge(id) AND status = 'due'` charged every invoice, but only the due ones with an index or in PostgreSQL.
- **Cause:** Conditions ran in written order, and PostgreSQL sorts them by cost.
- **Fix:** A condition that calls a routine with side effects runs last. Other routines keep their position, since stored queries may use one to guard a cast. Programs before version 3 keep the order.
- **Test:** The suite `rewrites` in `difftest`, and `TestVersion2KeepsTheOrderOfConditions`.
- **Cost:** None.
- **Regression:** The `expressions` tester found that `try_charge(id) AND has_charge(id)` then charged nothing. A later routine or subquery now keeps its written position (`rewrites`).
