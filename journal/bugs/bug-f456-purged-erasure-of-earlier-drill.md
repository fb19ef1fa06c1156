# F456: a take-over misses what a drill purged before its upgrade

- **Symptom:** A drill of 74db538 erases a subject, gets `purged_at`, is upgraded and takes over. The backups keep the values, as they do in that release.
- **Cause:** That release drops the identity of the subject when it moves the erasure's row to the purged relation, and the row expires after 48 hours.
- **Why it is open:** After the expiry, the drill has no record of the erasure. Before it, the row has only a table name and a key text, which may mean another subject by then.
- **Test:** An expected failure in `knownissues`.

The test's archive has the drill's `data` and the `backups` of two one-region clusters of 74db538, both started with `--capture` and one `--backup-dir`.
The first created the test's table `riders` with the row `('eu', 1, 'canary-name')`, and took the backup `released`. The second restored it, erased that rider, and waited for `purged_at`.
