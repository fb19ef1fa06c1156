# F905: built-in functions replace routines named `to_char`, `to_timestamp` and `acldefault`

- **Status:** Fixed from cluster version 5 on, which an upgrade from `74db538` reaches by itself (F938).
- **Found by** the tester of the operator's tools.
- **Symptom:** After the upgrade, `to_char(1234.5, 'EUR')` called the new built-in overload instead of the user's routine.
- **Cause:** A routine had precedence over a new name, but not over a new overload of an old one. `acldefault` skipped the rule.
- **Fix:** `resolveOverridingRoutine` applies one rule to both: the routine gets the call if it accepts the arguments. Views and `WHEN` clauses of version 4 keep their binding.
- **Cost:** Such a routine that was created under `a83b7af` starts to get unqualified calls at the finalization, as that release's changelog promised.
- **Tests:** `testdata/version4/stored_definitions.txt` and `TestUpgradeFromVersion3KeepsRowsChecksAndCalls`.
