# A token that was requested in the write's own batch did not cover it

**Found by.** The `clients` tester.

**Symptom.** After `UPDATE ...; SHOW domicile.session_token`, a read with that token in another region lacked the update.

**Cause.** `SHOW` ran before the implicit commit.

**Fix.** The token is overwritten in the output buffer when its transaction ends. The buffer used to be sent at 32 KiB, so it now
holds up to 16 MiB behind a token. Beyond that, a write that commits in the same request gets 54000.

**Test.** `TestSessionStatementsInAWholeTransaction` and `TestSessionStateBesideOtherSessions` in `e2e`.

**Cost.** Up to 16 MiB of output for such a connection, as for a pipeline.
