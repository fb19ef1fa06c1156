# F117: long IN lists on several columns of an index fail on 10 rows

- **Found by** the `sql` tester.
- **Symptom:** A `SELECT` with three lists of 400 values got 57014, and an `UPDATE` with two of 2,000 got 53200.
- **Cause:** `sql/plan/access.go` adds every list to the prefix, and the scan reads one range for each combination.
- **Fix:** Above 4,096 combinations, the scan prunes each list after the first to the values that are stored under the current prefix. It stops looking once it has seen more rows than the list has values. Shortening the prefix instead would scan all rows of a large table's prefix. Programs before version 3 do not prune.
- **Test:** `TestLongListsCostNoMoreThanTheirRows`, and the suite `rewrites` in `difftest`.
- **Cost:** On a dense table such a statement reads up to one more row for each combination, and its footprint includes those rows.
- **Regression:** The `expressions` tester found that those rows, at 10 kB each, took an update of 150 rows past the read limit. A scan now stops pruning after 16 bytes for each combination (`TestPruningReadsFewWideRowsThatNoListNames`).
- **Regression:** The same tester found that inserts starved such an update. Each added a range, which the gateway took for moved keys, so every retry began with a lookahead of up to 32 slow runs. An added range is no longer a move (`TestAddedScanIsNoMove` (removed)). A lookahead also ends after 250 ms, which cut the slowest update under inserts and deletes from 6.6 s to 2.4 s in one run.

**Removed tests.** The widening now learns only [counters](../moving-keys.md). The nearest current test is `TestAdditionalAccountOfARetryIsNoMoveOfThePartition`. That was judged by subject, without bringing the bug back.
