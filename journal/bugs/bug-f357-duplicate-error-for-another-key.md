# F357: a write with another key got the 23505 of a duplicate

- **Found by** a developer, while working on [F317](bug-f317-resend-fails-in-a-read.md).
- **Symptom:** With a claimed key set, the query string `SELECT missing FROM t; SET domicile.idempotency_key = 'new'; INSERT ...` got 23505, which a client treats as success. The insert had never run. The same held for `RESET`, `COMMIT`, `ROLLBACK` and `ROLLBACK TO` before the write. No release has this bug.
- **Cause:** After an undefined name, any later write of the query string made the gateway check the key in effect.
- **Fix:** Only a write before the first such statement counts. A later one still ends the key.
- **Cost:** A resend with such a statement between its failed read and its first write gets the read's error, as in F317.
- **Test:** `TestFailedReadIsADuplicateOnlyBeforeAWriteWithItsKey`.
