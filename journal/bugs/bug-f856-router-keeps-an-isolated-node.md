# F856: pgxroute keeps routing to a node that is cut off from its region

- **Status:** Open.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** 30 s into the cut of one node, 11 of 20 routed reads got 55R01, and none through the default pool. A killed node is avoided.
- **Cause:** `isHealthy` runs `SELECT 1`, which an isolated node answers.
- **Possible fix:** Probe with a `fresh` read of the region's home.
- **Test:** The expected failure `F856`.
