# F925: a failed statement takes up to twice `statement_timeout` if its block holds an advisory lock

- **Status:** Open.
- **Found by** the tester of client histories.
- **Symptom:** In a slow region, 57014 took 2 s with a timeout of 1 s. Without a fault, it is late by one round trip.
- **Cause:** `Rollback` starts a new timeout, and waits for the release before the error is sent.
- **Possible fix:** Keep the deadline of the failed call, since the release continues in the background.
- **Test:** The expected failure `F925`.
