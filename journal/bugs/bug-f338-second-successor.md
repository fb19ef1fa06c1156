# F338: a second successor erases both holders of a reused key

- **Found by** the `successors` tester.
- **Symptom:** a restored cluster inserts and erases key 3, which the earlier cluster's backup `final` has for another person. It takes a backup, and is lost before its take-over. Restoring that backup with `--take-over` erases the other person in `final`.
- **Cause:** the restore lists the keys only of backups that are newer than the restored one, and compares them with that. `final` is older, but of another history. The take-over adopts nothing, because the restore has registered `final`, and it would not mark restored erasures as undecided either.
- **Failed attempt (`e51ff746`):** the restore listed the keys of all backups, and the take-over marked restored erasures too. The value was still destroyed: both backups have key 3, so it passes for one subject.
- **What a fix needs:** a comparison with the last backup that both histories share, and a marking of the restored erasures before `restore --take-over` lets the purge start. That changes the order of a restore's steps. Comparing references instead would repeat [F336](bug-f336-erasure-withdrawn-by-take-over.md).
- **Test:** the expected failure `eraseReusedKeyBeforeSecondSuccessor`.

## Outcome with format 4

Removed: its trigger needs the backup of a cluster that has not taken over, which is now refused. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
