# F200: one erasure in doubt blocked the view and the purge of all others

- **Found by** `domicile check --seed 9202 --duration 90s`.
- **Symptom:** Every read of `domicile.erasures` in a cut-off region got 55P03 until the heal. With a backup, every node also logged that it could not purge it, so no later erasure could get `purged_at`. Other erasures were still acknowledged.
- **Cause:** The quarantine starts about 500 ms after the position of a write in doubt. An erasure of its subject is sequenced until then, and waits. Every scan of the pending erasures waited for its row.
- **Fix:** Those scans pass over the quarantined transactions, and still wait for all others. The backups' purger reports the skipped positions as pending, and neither settles nor counts anything as recorded in such a pass. An acknowledgement never passes over its own erasure. A replay can skip nothing, so `mark_purged` no longer scans for undecided erasures: the gateway lists them.
- **Test:** `TestErasureInDoubtBlocksNoOtherErasure` and `TestReadIgnoresOnlyTheSkippedWriters`.
- **Cost:** One more read for each skipped erasure. A transaction that spans the heal can see that erasure appear in the view.
