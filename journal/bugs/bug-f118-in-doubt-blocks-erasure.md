# F118: an update in doubt blocks its subject's erasure (open)

- **Found by** the `known` tester.
- **Symptom:** In a cut-off region, the erasure got 55P03 until the heal, although the pending update wrote only a shared column.
- **Cause:** The erasure reads the quarantined row.
- **Failed attempt** (`577116f`): After 55P03 the gateway repeated the erasure with the blind spans of F061. It committed without waiting for their writers. Its sweep waited instead, and emptied the values in the newest versions meanwhile. Three subjects were tried in a cut, with a purge deadline of 10 s:
  - With a shared column in doubt, the erasure was acknowledged, but after 22 s the value was still in the personal store. The cause was not found. `purged_at` stayed NULL, as it does for every pending sweep.
  - With a new personal value in doubt, it was acknowledged too, and that value also stayed. It precedes the erasure, but only a replay tells which row a value of a section belongs to.
  - A table with a personal unique index still got 55P03, since the entries to delete depend on the row in doubt.
- **Why it is not kept:** It replaces a refusal by an acknowledged erasure that misses its deadline.
- **Test:** the expected failure `F118` in `knownissues`.
