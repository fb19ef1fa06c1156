# F1884: the status of a committed erasure gets 55R01 in a region with one zone

- **Status:** Fixed for a cluster without backups. It was a regression of F383, and never released.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** A plain write's status was `committed` at the same gateway.
- **Cause:** The first `committed` writes a claim, which needs two zones.
- **Fix:** Without backups nothing can make the status `pending` again, so a failure of that write is ignored.
- **Limits:** With backups, the first `committed` still needs two zones of the asking region. A gateway of another region answers.
- **Test:** `TestStatusOfAnErasureWithoutBackupsNeedsOneZone`.
