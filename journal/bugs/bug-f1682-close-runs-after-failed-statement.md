# F1682: `CLOSE` after a failed statement of its request closes a held cursor

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** The next `FETCH` got 34000. PostgreSQL skips that `CLOSE`.
- **Cause:** `CLOSE` ran ahead of the queued calls, which is harmless only for a cursor that a failure closes too.
- **Fix:** It waits for them while the session has a cursor `WITH HOLD`.
- **Not changed:** `DEALLOCATE` also runs ahead. Drivers send it inside pipelines to evict a statement, and waiting would make those interactive.
- **Test:** The suite `conversions` in `difftest`.
