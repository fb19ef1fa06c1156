# F401: an empty zone turns the status `committed` into `pending`

- **Found by:** the `settlements` tester, first with the checker's `status-stability` under disk faults, seed 739103.
- **Symptom:** A session got `committed` from `domicile.transaction_status`. The submitting region went down, and one of its zones started on an empty disk. The same session then got `pending`, and `committed` again after the other zones returned. No data is lost. It does not happen if the zone keeps its disk.
- **Cause:** A node that had yet to catch up answered `Pending`, and `fetchRegionAnswer` accepted that as the region's answer.
- **Fix:** Such a node replies only if it has another answer, so the client gets 55R01. Testing for a node that awaits a snapshot changed nothing, since an empty one has not asked for it yet.
- **Cost:** If the only reachable zone has restarted, a transaction that is really pending gets 55R01 too.
- **Test:** `TestEmptyZoneDoesNotAnswerPending`.
