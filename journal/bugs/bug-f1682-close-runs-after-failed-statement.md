# F1682: `CLOSE` after a failed statement of its request closes a held cursor

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** The next `FETCH` got 34000. PostgreSQL skips that `CLOSE`.
- **Cause:** `CLOSE` ran ahead of the queued calls, which is harmless only for a cursor that a failure closes too.
- **Fix:** A failure of those calls restores the held cursors that it has closed, as it does for prepared statements.
- **Test:** The suite `conversions` in `difftest`.
