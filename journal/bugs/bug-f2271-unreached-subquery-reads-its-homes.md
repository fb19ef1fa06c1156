# F2271: a subquery in an alternative that no row reaches reads its homes

- **Status:** Fixed before cluster version 6 was released.
- **Found by** comparing statements in a cut with `2bd654c9`.
- **Symptom:** `id > 0 OR id IN (SELECT ... WHERE home = 'us')` needed `us`. With personal values in the statement, it also raised the errors of that subquery.
- **Cause:** A scan computes the keys of all alternatives before it reads a row.
- **Fix:** Inside an `OR`, a condition with a subquery or a routine call gives no keys.
- **Cost:** `id = 1 OR id IN (subquery)` scans what the other conditions allow, as in `2bd654c9`. A `UNION` uses both keys.
- **Tests:** `TestUnreachedAlternativeReadsNoHome`, `TestUnreachedAlternativeRaisesNoErrorBesidePersonalValues`.
