# F938: the upgrade from `74db538` leaves rows that violate a validated `CHECK`

- **Status:** Fixed for a cluster that comes from `74db538` or earlier, and for a restore of their backups. In one that `a83b7af` has run, such rows can be updated again, but still violate the check.
- **Found by** the tester of the problems that the documents admit.
- **Symptom:** With `CHECK (email = lower(email))`, writing back the row `joÃo` got 23514.
- **Cause:** Version 4 changed the default case mappings, also for stored constraints.
- **Fix:** No node can go back to those releases, so the upgrade finalizes itself, once a majority of the members answers and `a83b7af` has run on none. The same transaction adds
  `COLLATE "C"` to the operands in each check that depend on the collation. So a dump keeps the meaning too. Clients get 57P03 until then.
  A restore adds it too, if the backup was taken before version 4. In any cluster of version 5, an update passes an earlier, validated and immutable check if it changes none of its columns.
- **What remains:** No rule can be chosen after `a83b7af`. Its catalog is the same whether `74db538` or it has defined a check, and one table can hold a row that only the old rules accept and one that only the new
  rules accept, such as `('é', false)` and `('é', true)` for `(name ~ '[[:alpha:]]') = is_word`. So a scan can at best mark the check `NOT VALID`, under which updates of other columns fail. Such a row cannot be inserted again, so a dump of it does not load.
  A stored result of `lower` still differs from a new one, as the changelog says.
- **Tests:** `TestUpgradeFromVersion3CollatesChecks`, `TestUpgradeFromVersion3KeepsRowsChecksAndCalls`, `TestRestoreOfAVersion3BackupKeepsTheMeaningOfChecks` and `TestUpdateMayKeepAValueThatVersion3Validated`. The expected failure `F938` shows what remains.
