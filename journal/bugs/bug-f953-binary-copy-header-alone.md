# F953: psycopg could not read the rows of a binary `COPY TO`

- **Status:** Fixed.
- **Found by** the tester of clients.
- **Symptom:** `copy.rows()` raised an exception before the first row.
- **Cause:** The file header was a CopyData of its own, and psycopg expects a row in each message.
- **Fix:** The header precedes the first row in its message, or the trailer if there is none, as in PostgreSQL.
- **Test:** `TestBinaryCopyHeaderSharesItsMessage`.
