# F1555: `pg_restore --jobs` leaves ordinary tables empty if any has an index or a publication

- **Status:** Open, as a further form of F1364. No fix was attempted.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** A worker's `TRUNCATE` and `COPY` got 40001 in 6 of 9 restores with indexes. `a83b7af` does not support the flag either.
- **Cause:** By the code, `verifyCatalog` compares the version of the whole catalog, so DDL on an unrelated table fails the transaction.
- **Test:** The known issue `F1364` shows another form.
