# A restored cluster reused keys after `setval` or `RESTART`

- **Found by** the `operator` tester.
- **Symptom:** after the restore of an older backup, `bigserial` drew the key of a subject in a newer one, and an erasure destroyed that subject's values.
- **Cause:** counters were compared only within one generation and one counter ID.
- **Fix:** each region computes the last drawn value from the newer backup's own catalog and counters. After a reset all regions skip past the highest, since a restart reassigns their ranges.
- **Test:** `TestSuccessorAccountsForEveryBackupOfTheEarlierCluster`.
- **Cost:** after such a reset, a region may skip the rest of its range, as after `setval`.
