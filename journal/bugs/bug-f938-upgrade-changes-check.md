# F938: the upgrade from `74db538` leaves rows that violate a validated `CHECK`

- **Status:** Fixed for a cluster that comes from `74db538` or earlier, and for a restore of their backups. In one that `a83b7af` has run, such rows can be updated again, also by a cascade, but still violate the check.
- **Found by** the tester of the problems that the documents admit.
- **Symptom:** With `CHECK (email = lower(email))`, writing back the row `joÃo` got 23514.
- **Cause:** Version 4 changed the default case mappings, also for stored constraints.
- **Fix:** No node can go back to those releases, so the upgrade finalizes itself, once a majority of the members answers and `a83b7af` has run on none. The same transaction adds
  `COLLATE "C"` to the operands in each check that depend on the collation. So a dump keeps the meaning too. Clients get 57P03 until then.
  A restore adds it too, if the backup was taken before version 4. In any cluster of version 5, an update or a foreign key's action passes an earlier, validated and immutable check if it changes none of its columns.
- **What remains:** After `a83b7af`, such a row cannot be inserted again, so a dump of it does not load. A stored result of `lower` still differs from a new one, as the changelog says.
- **Why no fix exists:** This was run on the three releases, with `CHECK ((name ~ '[[:alpha:]]') = is_word)`. `74db538` stored `('é', false)`. `a83b7af` then stored `('é', true)`, and refused a second `('é', false)`.
  A check is a function of one row, so it accepts the first row or refuses it:
  - If it accepts it, it admits a row that `a83b7af` has refused in this table, and for which the check's own expression is false. That is a wrong answer.
  - If it refuses it, the bug remains, unless the upgrade changes or deletes that row, which is lost data.

  Choosing the collation by a scan fails too: validation gave 23514 both with and without `COLLATE "C"`. The catalog does not say which release has defined a check. Marking it `NOT VALID` made the dump load,
  but updates of the row's other columns then got 23514, which now commit. Only the table's owner knows which row is wrong.
- **Tests:** `TestUpgradeFromVersion3CollatesChecks`, `TestUpgradeFromVersion3KeepsRowsChecksAndCalls`, `TestRestoreOfAVersion3BackupKeepsTheMeaningOfChecks`, `TestUpdateMayKeepAValueThatVersion3Validated` and `TestCascadeMayKeepAValueThatVersion3Validated`. The expected failure `F938` shows what remains.
