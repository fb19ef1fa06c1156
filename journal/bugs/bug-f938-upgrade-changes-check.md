# F938: the upgrade from `74db538` leaves rows that violate a validated `CHECK`

- **Status:** Fixed for a cluster that comes from `74db538` or earlier. Open for one that `a83b7af` has run, and for a restore of a backup of those releases: the changelog's manual step remains.
- **Found by** the tester of the problems that the documents admit.
- **Symptom:** With `CHECK (email = lower(email))`, writing back the row `joÃo` got 23514.
- **Cause:** Version 4 changed the default case mappings, also for stored constraints.
- **Fix:** No node can go back to those releases, so the upgrade finalizes itself, once a majority of the members answers and `a83b7af` has run on none. The same transaction adds
  `COLLATE "C"` to the operands in each check that depend on the collation. So a dump keeps the meaning too. Clients get 57P03 until then.
- **What remains:** A catalog does not tell a check of `a83b7af` from an earlier one, and rows may have been validated under either rule. Marking all such checks `NOT VALID` would make
  updates of other columns fail. A stored result of `lower` still differs from a new one, as the changelog says.
- **Tests:** `TestUpgradeFromVersion3CollatesChecks` and `TestUpgradeFromVersion3KeepsRowsChecksAndCalls`. The expected failure `F938` shows what remains.
