# F944: a `COPY` whose commit is in doubt gets no answer until the heal

- **Status:** Fixed.
- **Found by** the tester of admitted limits.
- **Symptom:** A cut just after a cross-border `COPY` left its client waiting for 30 s and more, with a `statement_timeout` of 3 s. An `INSERT` gets 40003.
- **Cause:** `setTimeoutExemption` sets `InDoubtTimeout` only for a transaction that also has another statement.
- **Fix:** That condition is gone. `domicile import` already resolves a 40003 through its ledger.
- **Test:** `TestWriteBesideCopyTimesOutInACut`.
