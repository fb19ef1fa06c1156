# The purge destroyed the commands of a copy between regions

- **Found by** the `storage` tester.
- **Symptom:** nodes that were down during a copy exited with `corrupt encoding` at every start.
- **Cause:** a command is the personal section of a record of origin 0. The scrub parsed it as a list of values, and rewrote it as the part that parsed.
- **Fix:** the scrub skips those records. A node that meets a command that is already truncated takes a snapshot from another zone, as it does after a missed round.
- **Tests:** `TestScrubEmptiesOnlyDeadValuesOfTransactions` and `TestTruncatedCommandRequiresASnapshot`.
- **Cost:** none.
