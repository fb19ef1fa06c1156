# A token that was requested in the write's own batch did not cover it

**Found by.** The `clients` tester.

**Symptom.** After `UPDATE ...; SHOW domicile.session_token`, a read with that token in another region lacked the update.

**Cause.** `SHOW` ran before the implicit commit.

**Fix.** The token is overwritten in the output buffer when its transaction ends. One that the client has received before the
commit cannot cover it.

**Test.** `TestSessionStatementsInAWholeTransaction` in `e2e`.

**Cost.** None.
