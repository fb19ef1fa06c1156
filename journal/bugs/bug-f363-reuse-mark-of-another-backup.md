# F363: a second restore counted the restored holder as a former one

- **Found by** the `inheritance` tester.
- **Symptom:** `monday` has Ann, and `tuesday` Bob under her key. A successor of `monday` takes `wednesday`, which has Ann. After another restore of `monday`, `'current'` left her name in `wednesday`, and `'former'` destroyed it.
- **Cause:** the restore took any mark of reuse in a newer backup as proof of another holder. The mark in `wednesday` concerned `tuesday`.
- **Fix:** the mark counts if it lists the restored backup. It keeps that list, negated, after its former holder is erased. The old rule remains where the newer backup neither descends from the restored one nor has read its keys.
- **A related fault, also fixed:** a restore overwrote the lost keys of an earlier one, so `'current'` destroyed the holder that the earlier restore had lost. It now extends them.
- **Tests:** `TestSecondRestoreRecognizesItsHolderInABackupOfTheFirstSuccessor` and `TestSecondRestoreKeepsTheLostHolderOfTheFirst`. [F366](bug-f366-divergence-of-an-earlier-restore.md) has the results of the tester's model.
- **Cost:** a restore holds the restored backup's lost keys in memory. An erased lost key keeps an integer for each of its backups.
