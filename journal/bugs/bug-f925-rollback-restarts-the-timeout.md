# F925: a failed statement takes up to twice `statement_timeout` if its block holds an advisory lock

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** In a slow region, 57014 took 2 s with a timeout of 1 s. Without a fault, it is late by one round trip.
- **Cause:** `Rollback` starts a new timeout, and waits for the release before the error is sent.
- **Fix:** The rollback after a failed call keeps that call's deadline, and the release continues in the background. The client's `ROLLBACK` waits for it.
- **Test:** `TestRequestTimeouts`.
