# F471: a recovery loses an acknowledged erasure

- **Symptom:** Two zones lose their disks, and the third had not received an erasure. After `recover --accept-data-loss`, the values are readable again.
- **Cause:** An erasure is a commit, and is acknowledged once two zones have synced it. The command states the time after which commits and erasures are lost.
- **Why it is open:** In one region without backups, no surviving byte records the erasure. With backups the ledger does, and the nodes list it as pending. Repeating it automatically destroyed values that clients had written since the recovery (F474).
- **Test:** An expected failure in `knownissues`.
