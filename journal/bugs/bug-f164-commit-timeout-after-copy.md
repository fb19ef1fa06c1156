# COMMIT had no timeout after a COPY in its block

**Found by.** The `histories` and `clients` testers.

**Symptom.** After `COPY (SELECT 1) TO STDOUT`, a `COMMIT` with a timeout of 2 s waited through a cut of 12 s.

**Cause.** Any `COPY` exempted the commit, which repeats the work of `COPY FROM`.

**Fix.** `COMMIT` keeps its timeout, extended by ten times the time that the gateway ran the block's `COPY FROM` rows. Without
that, no large load in a block could commit. An auto-commit `COPY` remains exempt.

**Test.** `TestCommitAfterCopyHasATimeout` in `pgwire`.

**Cost.** The commit of a load in a block can now get 57014 or 40003.

**A query after a `COPY` in one request** shared its exemption. Each such call now has its own timeout, and only a commit that
includes `COPY FROM` is exempt (`TestTransactionFormsGetOnlyTheirErrors`).

**Regression.** The `pipelines` tester got 40003 for a slow `COPY TO` beside a write, since the commit replays the query. A whole
transaction that may write is now exempt with either direction, and a block's `COMMIT` also counts `COPY TO`
(`TestCommitThatReplaysCopyToHasNoTimeout`). Extending the deadline by ten times the dry run's duration still gave 40003.

**A commit in doubt.** The `retries` tester showed that this exemption makes `UPDATE ...; COPY (SELECT 1) TO STDOUT`
wait until the heal if a cut leaves its commit in doubt. No estimate of the replay's duration had worked, so the timeout now counts the
cause instead: the gateway stops waiting once a needed home has been unreachable for `statement_timeout`, or the rows have been
quarantined by a cut for as long (`TestWriteBesideCopyTimesOutInACut`). A `COPY` on its own and [DDL](bug-f1784-ddl-in-doubt-waits-until-the-heal.md) followed later.
