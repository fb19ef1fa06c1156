# F119: a transaction in doubt with over 4,096 keys quarantines unrelated rows (open)

- **Found by** the `known` tester.
- **Symptom:** 5,000 pending even IDs gave an update of an odd ID 55P03 until the heal.
- **Cause:** `exec/shard/quarantine.go` replaces that many keys by the range between the first and the last.
- **Fix:** Not attempted.
- **Test:** the expected failure `F119` in `knownissues`.
