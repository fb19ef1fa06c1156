# F119: a transaction in doubt with over 4,096 keys quarantines unrelated rows

- **Found by** the `known` tester.
- **Symptom:** 5,000 pending even IDs gave an update of an odd ID 55P03 until the heal.
- **Cause:** `exec/shard/quarantine.go` replaces that many keys by the range between the first and the last.
- **Fix:** Those ranges are published apart, as `BulkWrites`. A gateway whose footprint overlaps one reads the overlap at its owner, which knows the keys.
  Publishing the keys would send up to a million every 50 ms. A range read also no longer waits for keys that a bulk transaction only reads.
- **Test:** `e2e.TestBulkWriteInDoubtBlocksOnlyItsOwnKeys`. `TestQuarantineSummarizesABulkWrite` now expects an overlap instead of a conflict.
- **Cost:** One read for each key in such a range, only during the quarantine.
