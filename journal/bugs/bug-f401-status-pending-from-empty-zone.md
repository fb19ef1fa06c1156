# F401: an empty zone turns the status `committed` into `pending` (open)

- **Found by:** the `settlements` tester, first with the checker's `status-stability` under disk faults, seed 739103.
- **Symptom:** A session got `committed` from `domicile.transaction_status`. The submitting region went down, and one of its zones started on an empty disk. The same session then got `pending`, and `committed` again after the other zones returned. No data is lost. It does not happen if the zone keeps its disk.
- **Cause:** `Executor.GetTransactionStatus` answers `Pending` while the node awaits a snapshot, and `fetchRegionAnswer` accepts that as the region's answer.
- **Fix:** none was attempted. The tester suggests that such a node send no reply, which gives 55R01.
- **Test:** `pollStatusFromEmptyZone` is the expected failure. It uses three regions and a global write. Two regions with a cross-border write did not show the bug in three runs, for an unknown reason.
