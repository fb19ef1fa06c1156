# A restore undid an erasure that had `acknowledged_at`

- **Found by** the `known` tester, from the manual's limits.
- **Symptom:** with the backup directory away, an erasure got 40003 and the view showed it as acknowledged. After the loss of the region, a restore returned the value.
- **Cause:** the column came from the committed row alone.
- **Fix:** the view acknowledges like any other path: it records the erasures that the node does not know to be in the ledgers, and shows NULL if it cannot. The erasure still commits, as the manual promises, so reads give NULL before that.
- **Test:** `TestDuplicateErasureWaitsForTheLedger`.
- **Cost:** a query of the view may sync to each backup, and with backups it needs the home's read index. While one is unreachable, an erasure that was acknowledged just before may show NULL too.
