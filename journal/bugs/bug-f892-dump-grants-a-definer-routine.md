# F892: a dump lets `PUBLIC` execute a `SECURITY DEFINER` routine in PostgreSQL

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** The dump of such a routine without any grant had no `REVOKE`.
- **Cause:** `pg_proc.proacl` was NULL, which in PostgreSQL means that `PUBLIC` may execute it.
- **Fix:** A routine without any grantee has an ACL with only its owner. That applies to dumps at once, and to other queries from cluster version 5 on, since a logged transaction can read `pg_proc`.
- **Tests:** `TestDumpGrantsNothingInPostgres`, `testdata/version4/routine_acl.txt`.
