# F943: a slow region makes a short deferred call fail for good

- **Status:** Fixed.
- **Found by** the tester of admitted limits.
- **Symptom:** A credit of 2 s was `failed` with 57014 after `dev slow eu 90`, and no alert fired.
- **Cause:** Three timeouts were final, and time in which the process was not scheduled counted as running.
- **Fix:** Only the arguments of `pg_sleep` are independent of the machine, so only sleeping for over 10 s makes a timeout count. Any other timeout of a running call gives the next attempt four times as long. The limits on steps and on function calls bound that work. `DomicileDeferredCallFailed` reports failures.
- **Cost:** A call with many round trips completes after some minutes instead of failing, and holds its locks and its node's turn meanwhile. A restart of the node resets its timeout.
- **Test:** `TestOnlyLongSleepsMakeATimeoutFinal`, `TestDeferredCallWithManyRoundTripsCompletes`. They replace two tests that expected such calls to fail.
