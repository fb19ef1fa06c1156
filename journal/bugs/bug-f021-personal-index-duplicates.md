# F021: a unique index on a personal column admitted duplicates

**Symptom.** Found by the `histories` tester. Two rows committed with one phone, and a lookup matched a row that no longer had the phone.

**Cause.** A search scans a bucket at the gateway, and replay checks only the bucket's version row. A shard takes its latch for one write at a time, so the scan
could see a transaction's new version row without its entry.

**Fix.** A guessing scan with personal values waits while a writer of its span is partly installed (`shard/partial_installation.go`). The suggested test of
`HasPendingWrite` is not enough, since a transaction that executes at once has no placeholders. The gateway also compares the scanned version row with its
earlier point read below the write buffer. Otherwise the transaction's own version row hid a scan from an older cached page or a lagging replica.

**Tests.** `TestPersonalScanWaitsForTheLastSliceOfItsWriter` and `TestPersonalScanWaitsForAWriterWithoutPlaceholders` force both orders.
`TestUntrackedScanMustMeetTheGuessedRow` covers the comparison.

**Cost.** Two more latch acquisitions for a transaction with several writes in the node's own home. A search waits for a bulk write that is being installed in
its bucket.
