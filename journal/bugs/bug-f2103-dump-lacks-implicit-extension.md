# F2103: a dump lacks the extension of a function that was used without `CREATE EXTENSION`

- **Status:** Open.
- **Found by** the tester of clients and SQL.
- **Symptom:** PostgreSQL refused a dumped table with `DEFAULT uuid_generate_v4()` (42883). Domicile loads that dump.
- **Cause:** The functions of `uuid-ossp` and `pgcrypto` are built in, and `pg_extension` lists only the extensions that were created.
- **Why it is open:** Listing both in every dump would break loads into a PostgreSQL that lacks them. A fix must find their calls in each default, check, index, view, trigger and routine body. It was not attempted.
- **Workaround:** Run `CREATE EXTENSION` in the source before the dump.
- **Test:** The expected failure `F2103`.
