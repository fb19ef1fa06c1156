# A running backup kept an erased value, and delayed every purge

- **Found by** the `upgrades` tester.
- **Symptom:** no erasure got `purged_at` until a long backup had reached the table of cards.
- **Cause:** a payment that changed was written early without its card, so its subject was unknown.
- **Fix:** an early row takes the node's rows that name its owner with it. The scan starts with the tables of such rows.
- **Test:** `TestRunningBackupKnowsTheOwnersOfItsRows`.
- **Cost:** one snapshot read for each early row and owner link.
- **Nested subject keys:** the second owner row may be on another node. While such a backup runs, each writing node follows the links of all written rows, and writes the missing owner rows that it has. Test: `TestRunningBackupWritesNestedOwnerRowsOfOtherNodes`.
