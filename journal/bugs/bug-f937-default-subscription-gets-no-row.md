# F937: a subscription with default options gets no row

- **Status:** Open. The error in the subscriber's log names the cause and the remedy.
- **Found by** the tester of the admitted limits.
- **Symptom:** `CREATE SUBSCRIPTION` succeeds, and its table synchronization then fails each second.
- **Cause:** That needs `SNAPSHOT 'use'`, which gets 0A000.
- **Considered:** `CREATE SUBSCRIPTION` sends the same commands with and without `copy_data`, so the publisher cannot refuse it. Accepting the option alone would be wrong: the subscriber's `COPY` would read other homes and personal values, which the slot never updates or erases, and its snapshot expires after 60 s. A fix needs a `COPY` that has the slot's view.
- **Test:** The expected-failure case F937, which also checks the error's text.
