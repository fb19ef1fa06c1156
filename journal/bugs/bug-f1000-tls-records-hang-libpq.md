# F1000: with TLS, libpq hangs on some results

- **Status:** Fixed.
- **Found by** the tester of erasure.
- **Symptom:** psycopg never returned about one in twenty results with wide rows.
- **Cause:** Go sends TLS records of 16 KiB. The asynchronous API of libpq may read only 8 KiB, and then polls the socket for bytes that OpenSSL already has.
- **Fix:** Every write to a client's TLS connection is split at 8 KiB, as in PostgreSQL. That includes `COPY TO` and replication.
- **Cost:** Up to twice as many records and writes for large results. It was not measured.
- **Test:** `TestTLSRecordsAreNoLargerThanThoseOfPostgreSQL`.
