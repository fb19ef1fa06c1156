# F367: the OID of a rolled-back table was reused, and JDBC wrote another column

- **Found by** the `applications` tester. The fix of F125 exposed it.
- **Symptom:** A connection created a table, read a result's metadata and rolled back. On the next table that anyone created, its `updateInt("tip", 70)` and `updateRow()` set `fare`.
- **Cause:** The OID derived from the relation ID, which a rollback frees. pgjdbc caches column names by OID for the life of a connection.
- **Fix:** `CREATE TABLE` and `TRUNCATE` store an OID that is a hash of the definition, including its ID and creation time, and that no existing table has. A counter outside transactions would need a log entry before each such statement.
- **Test:** `TestOIDOfARolledBackTableIsNotReused`.
- **Cost:** The stored definition has one more optional field, which only program version 3 writes, so an upgrade changes no OID. The OIDs of tables are not in creation order. A new table has the OID of a given former one with a chance of 1 in 800 million.
- **Limit:** The `migrators` tester found that an identical `CREATE TABLE` after `ROLLBACK TO` in the same transaction gets the same OID. It was not tried with JDBC.
