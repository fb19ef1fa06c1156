# F235: transactions with setval ran one at a time, and timed out

- **Found by:** the `constraints` tester, as a regression of F024's reservation.
- **Symptom:** Concurrent `INSERT ...; SELECT setval(s, max(id))` committed about twice a second, and got 40003 or 57014 with 24 clients.
- **Cause:** Each reserved the scanned range for a global write, and renewed the reservation after each wait for another.
- **Fix:** Ranges that were only scanned are not reserved, and retries do not extend the reservation.
- **Test:** `TestSetvalPrecedesDrawsUnlocksAndCommit`.
- **Cost:** A write into such a range can trigger F024 again. So can the timeouts that the reservation caused, which leave a `setval` in force.

The variants, with 24 clients for 8 s in three regions on a shared machine, in two or three runs each:

| Scanned ranges are reserved | Commits | Timeouts | Slowest plain `INSERT` |
|---|---|---|---|
| Always, as before the fix | 35 to 39 | 4 to 6 | 9.8 s |
| For 3 s in all | 41 to 42 | 5 | 3.8 s |
| In a first attempt that does not wait | 43 to 49 | 1 to 5 | 2.2 s |
| Never, which is the fix | 175 to 198 | 0 | 0.08 s |
| Never, nor are any rows | 172 to 196 | 0 | 0.01 s |
