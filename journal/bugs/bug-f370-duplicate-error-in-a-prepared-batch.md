# F370: a batch with its own key got the 23505 of the key before it

- **Found by** the `applications` tester, as a remainder of [F357](bug-f357-duplicate-error-for-another-key.md). No release has this bug.
- **Symptom:** With a claimed key set, pgx's batch of `SET domicile.idempotency_key = 'new'` and an `INSERT` with an undefined column got 23505. The insert had never run.
- **Cause:** pgx prepares both statements before it executes the first, so the failed Parse was checked against the old key.
- **Fix:** A Parse is not checked if it follows that of a statement which may end the key's scope, with no execution between them.
- **Test:** `TestFailedParseIsNoDuplicateAfterAPreparedChangeOfTheKey`.
- **Limit:** If the driver has cached that very `SET`, it sends only the write's Parse. The server then receives the same messages as for a resend with the old key, and answers 23505. Since [F2200](bug-f2200-pooler-passes-idempotency-key.md), that needs a write with the text of the old key's first one.
- **Cost:** A resend whose batch sets the claimed key again gets the error of its name, as it does if no key was set before the batch. The `migrators` tester showed that.
