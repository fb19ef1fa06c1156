# F252: a simulation seed did not always repeat

**Found by** the `logs` fixer, when another change shifted the seeds' schedules.

**Symptom.** `TestSeedReplaysExactlyAndReachesTheRarePaths` failed in two of five runs. The traces differed in the order of two read requests. No result depended on it.

**Cause.** `Movement.Learn` scanned the windows of equal steps in map order.

**Fix.** It sorts the groups by relation and role.

**Test.** `TestLearnScansTheRelationsInKeyOrder`.
