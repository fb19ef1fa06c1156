# A running backup kept an erased value, and delayed every purge

- **Found by** the `upgrades` tester.
- **Symptom:** no erasure got `purged_at` until a long backup had reached the table of cards.
- **Cause:** a payment that changed was written early without its card, so its subject was unknown.
- **Fix:** an early row takes the node's rows that name its owner with it. The scan starts with the tables of such rows.
- **Test:** `TestRunningBackupKnowsTheOwnersOfItsRows`.
- **Cost:** one snapshot read for each early row and owner link.
- **Limit:** with nested subject keys, the second owner row may be on another node. The purge then waits until that node's scan of the first tables reaches it.
