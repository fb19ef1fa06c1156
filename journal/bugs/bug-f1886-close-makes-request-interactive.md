# F1886: a request with a write and a `CLOSE` of a held cursor gets 40001

- **Status:** Fixed. It was a regression of the first fix of F1682, and never released.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** Two thirds of such requests on a contended row failed.
- **Cause:** `CLOSE` waited for the queued calls, which made the transaction interactive.
- **Fix:** It runs ahead again, and a failure undoes it.
- **Test:** `TestRequestThatClosesAHeldCursorIsSentWhole`.
