# F950: a parameter whose inferred type is an enum is described as text

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of clients.
- **Symptom:** The wrong order of F872. A driver that declared the described types got 42804 or 42883. Widening another column gave a prepared `UPDATE` 0A000.
- **Cause:** That of F872. After DDL the gateway declared the parameters with their described OIDs, and text does not convert to an enum.
- **Fix:** The description has the enum's OID. A statement that was described before the finalization keeps `text` for its client, and its enum is inferred again. That part needs no finalization.
- **Test:** `TestEnumParametersKeepTheirDescribedTypes`, and the checks of pgx, asyncpg and JDBC in `TestStockClients`.
