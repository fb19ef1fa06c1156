# F944: a `COPY` whose commit is in doubt gets no answer until the heal

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** A cut just after a cross-border `COPY` left its client waiting for 30 s and more, with a `statement_timeout` of 3 s. An `INSERT` gets 40003.
- **Cause:** `setTimeoutExemption` sets `InDoubtTimeout` only for a transaction that also has another statement.
- **Possible fix:** Drop that condition, after checking how `domicile import` handles 40003.
- **Test:** The expected failure `F944`.
