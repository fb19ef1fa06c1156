# F1720: a bucket whose conditional writes are not atomic is accepted

- **Status:** Fixed, as far as a probe can.
- **Found by** the review of the manual's admitted limits.
- **Symptom:** With a server that tests `If-None-Match` without a lock, as SeaweedFS 4.16 does, two nodes can both create one file of the ledger. One acknowledged erasure, or one secret, is then overwritten.
- **Cause:** The check before a backup wrote one name twice in sequence, which such a server passes.
- **Fix:** Before its first backup, a process lets two writers race for each of 32 names, and lists them. It refuses the backup if a name has two winners or the listing lacks one.
- **Cost:** About 130 requests once for each process. SeaweedFS delays the losers by about 2 s.
- **Limit:** A rare race can pass, and the options of an NFS mount are not checked.
- **Test:** `TestServerWithoutExclusiveCreationIsRefused`, with a proxy that has that race. SeaweedFS 4.16 itself was not run. It calls the probe directly, and passes if a backup omits that call.
