# F283: a locking loop gets the error of a row past its limit (open)

- **Found by** the `loops` tester, as a regression of F271's fix.
- **Symptom:** `FOR r IN SELECT id FROM (SELECT id FROM jobs WHERE payload::int > 0 ORDER BY id FOR UPDATE) x LIMIT 10` gets 22P02 for row 50. PostgreSQL does not.
- **Cause:** By reading, `buildChunkedBuffer` evaluates up to eight times the needed rows, and returns an error before the rows that precede it.
- **Fix:** Not attempted.
- **Test:** None yet.
