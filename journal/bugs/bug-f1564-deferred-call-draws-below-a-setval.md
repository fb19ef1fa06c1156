# F1564: a deferred call draws below a `setval` that its session had seen

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the fixes to locks and sessions.
- **Symptom:** A session in us with the token of a reader in eu deferred a call, which drew an ID that the load in eu had used.
- **Cause:** A draw waits for an announced `setval` (F933) only up to the token that the client has set, and the session of a deferred call had none.
- **Fix:** The position of the queue's entry is that session's `importedToken`.
- **Cost:** While a `setval` is in flight across a cut, a call that was deferred on the other side after the start of the cut, and that draws from that sequence, waits for the heal.
- **Test:** `TestDrawWithTokenOfCutOffRegion`.
