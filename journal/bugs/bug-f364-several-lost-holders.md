# F364: `'former'` erased several lost holders of a key

- **Found by** the `inheritance` tester.
- **Symptom:** two restores each lose a holder of one key. `'former'` erased both, where the manual promises 55000. So it did if a lost deletion or truncation separated them.
- **Cause:** the erasure compared the backups of a lost key only with the cluster's own deletions, never with each other.
- **Fix:** a restore or take-over stores what each newer backup records about a key's earlier holders: its last deletion and its mark of reuse. `'former'` gets 55000 if one of those, or a truncation, separates two remaining backups of the key. The caller lists the backups instead.
- **Tests:** `TestFormerHolderIsAmbiguousAmongLostBackups` and `TestFormerHolderIsAmbiguousAcrossALostTruncation`. [F366](bug-f366-divergence-of-an-earlier-restore.md) has the results of the tester's model.
- **Cost:** one small permanent row for each reused key of each newer backup. `'former'` also refuses if a lost history has already erased one of the two holders.
- **Limit:** the later backup must have a record of the other holder. It has none if its cluster took it before adopting the other backup. A take-over without the restored backup stores nothing, nor does `recover`. [F015](bug-f015-reused-key.md) and [F338](bug-f338-second-successor.md) have those causes.
