# F856: pgxroute keeps routing to a node that is cut off from its region

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** 30 s into the cut of one node, 11 of 20 routed reads got 55R01, and none through the default pool. A killed node is avoided.
- **Cause:** `isHealthy` runs `SELECT 1`, which an isolated node answers.
- **Fix:** The probe reads `pg_database`. That needs the region's read index in mode `fresh`, but no other region, no privilege and no table.
- **Cost:** Each router adds one shared read index a second for each node.
- **Test:** `TestRoutedReadsAreNotForwardedAndSurviveANode`.
