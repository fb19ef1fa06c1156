# F204: the 40003 of a resent erasure had an invalid ID

- **Found by:** reading, after the same mistake in the fix of F047.
- **Symptom:** `domicile.transaction_status` refused the ID with 22023.
- **Cause:** It named no node.
- **Fix:** It names the gateway.
- **Test:** `TestDuplicateErasureWaitsForTheLedger`.
- **Cost:** None.
