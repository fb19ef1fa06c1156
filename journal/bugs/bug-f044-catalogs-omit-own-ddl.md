# The catalogs omitted a transaction's own indexes and constraints

**Found by.** The `sql` tester.

**Symptom.** After `BEGIN; CREATE INDEX`, `pg_indexes` had no such index until `COMMIT`. Likewise constraints and `SET NOT NULL`.

**Cause.** The catalogs hid every object that awaits validation, which is right only for the staged change of another transaction.

**Fix.** A catalog without a staged change shows its tables as they will be published. Programs before version 3 see the old rows.

**Test.** The suite `migrations` in `difftest`.

**Cost.** None.
