# F1351: after a `varchar` column becomes an enum, an upsert on a partial index gets 42P10

- **Status:** Fixed.
- **Found by** the tester of the fixes to imports and dumps.
- **Symptom:** The conversion succeeded, and `ON CONFLICT (rider_id) WHERE status = 'open'` then failed. That was a regression of the fix of F1279.
- **Cause:** The index got the predicate `status::text = 'open'`, which the inference does not match.
- **Fix:** From cluster version 5 on, the conversion gets 42P17 as in PostgreSQL, where that cast is not immutable. Without the cast, a comparison such as `status > 'm'` would change its meaning (F864).
- **Cost:** The index must be dropped for such a conversion, which cluster version 4 accepts.
- **Tests:** `difftest/testdata/definitions.sql`, and `sql/testdata/version4/indexed_varchar.txt`.
