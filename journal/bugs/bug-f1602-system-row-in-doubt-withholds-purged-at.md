# F1602: after a switch, a transaction in doubt with an idempotency key withheld every `purged_at`

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** No later erasure got `purged_at` until the heal, although no node had a value.
- **Cause:** The fix of F731 took a system relation for one that may hold personal values.
- **Fix:** It does not.
- **Limit:** While a schema change is staged, every table still counts as personal.
- **Test:** `TestDroppedRowsInDoubtKeepOnlyTheValuesThatMayBeCopied`.
