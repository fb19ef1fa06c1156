# F873: a parameter that is an array of enums is described as text

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of SQL.
- **Symptom:** Drivers could not send a list to `state = ANY($1)`. Binary `COPY` into such a column got 22021, and declaring the array's OID 0A000.
- **Cause:** That of F872.
- **Fix:** The description has the array's OID, which a client may also declare. The binary format becomes the array's text, so an argument fits the plans of both cluster versions.
- **Test:** `compareEnumParameters` in difftest, and the checks of pgx, asyncpg and JDBC in `TestStockClients`.
