# A restore beside a running cluster applied erasures that were then canceled

- **Found by** the `inheritance` tester, without any fault.
- **Symptom:** the earlier cluster ran conditional deferred erasures during a restore. The successor had NULL for 11 to 35 riders whom nobody had erased.
- **Cause:** the restore read the ledger once and applied each tentative entry, although its cancellation followed milliseconds later.
- **Fix:** each pass keeps reading until the tentative entries of its first read have an outcome. It ignores attempts that start later, which the next pass or the take-over sees. An entry without an outcome 15 s after its commit deadline still applies, as [F010](bug-f010-failed-deferred-erasure.md) requires. A last read finds a committed entry whose cancellation was in a file that was read later.
- **Test:** `TestRestoreWaitsForTheOutcomesOfErasuresInFlight`.
- **Cost:** a restore that directly follows the loss of a region with such a call in flight waits up to 35 s. If the earlier cluster's clock was ahead, each of its three passes waits up to 40 s.
- **Limits:** a restore whose clock is over 35 s ahead of the earlier cluster's does not wait.
