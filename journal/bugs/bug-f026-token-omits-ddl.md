# F026: the session token omitted DDL that a read saw

- **Found by:** the `histories` and `concurrency` testers.
- **Symptom:** A session read a truncated table, moved its token to a cut-off region, and read the truncated rows there.
- **Cause:** Only row versions raised the token.
- **Fix:** `observeDefinitions` raises it to the last catalog change at or below the snapshot, for local, forwarded and interactive reads. Errors of compilation and of a dry run raise it too.
- **Test:** `TestStatementsFollowOtherSessionsDDL`.
- **Cost:** The token covers DDL on other tables too. After DDL during a cut, a session that has read its own home gets 55R01 for the cut-off home in mode `session`, as it does after reading a new row.

The fix first also raised the token when the check of an idempotency key timed out or lacked a quorum, although the client learned nothing from it. Seed 1100513 of
`TestPartialCutStopsNoGateway` on `ad6bb5a` showed that. Only a duplicate raises it now.
