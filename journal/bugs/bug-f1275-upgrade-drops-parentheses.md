# F1275: the upgrade from `74db538` drops parentheses from a `CHECK`

- **Status:** Fixed.
- **Found by** the tester of the fixes to upgrades.
- **Symptom:** `(a ~ 'x' AND b) IS NOT DISTINCT FROM c` lost its parentheses, and so changed its logic. That was a regression of the fix of F938, which no release has had.
- **Cause:** The edited tree was stored through `pg_query.Deparse`, which omits some parentheses around operands.
- **Fix:** The text must parse to the edited tree again. If it does not, every operation gets parentheses, and if that fails too, the operand stays as it was. `COLLATE "default"` is replaced as well.
- **Test:** `TestUpgradeFromVersion3KeepsTheLogicOfChecks`.
