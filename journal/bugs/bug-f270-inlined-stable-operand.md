# F270: a `STABLE` operand of an inlined `AND` saw its statement's writes

- **Found by** the `cursors` tester, as a regression of F185.
- **Symptom:** `WHERE settle(id)`, with the body `SELECT mark_paid(x) AND was_unpaid(x)`, selected no row. PostgreSQL selects the unpaid ones.
- **Cause:** The copied operand ran as `VOLATILE`, because the caller's snapshot might not cover its tables.
- **Fix:** It stays `STABLE`, and the snapshot covers those tables.
- **Test:** The suite `rewrites` in `difftest`.
- **Cost:** The snapshot keeps the replaced rows of those tables.
