# F2102: a dump omits the `SET search_path` of a routine

- **Status:** Fixed, for a dump from cluster version 5 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** A `SECURITY DEFINER` function that was moved to PostgreSQL resolved names with its caller's `search_path`.
- **Cause:** The option changes nothing in Domicile, so `pg_proc.proconfig` was always NULL. A salvage omitted it too.
- **Fix:** Both read it from the routine's stored `CREATE` statement.
- **Tests:** The suite `definitions` in `difftest`, and `TestSalvageRoundTrip`.
