# F2010: a starting node finds its own port in use, and exits

- **Status:** Fixed.
- **Found by** CI, in which a node on an empty disk was not running in `TestRecoverAbortsALostTransferWithoutLaterCommits`.
- **Symptom:** Rarely, on a busy machine, a node exits at its start with "address already in use".
- **Cause:** A node answers on its SQL and HTTP ports while it waits for its key, and then opens them again. If it had the key at once, the temporary server's `Serve` began after its `Close`, and closed the listener itself. The node's own `Close` of that listener then returned without waiting for the first, so the port was still bound. A spare that got a virtual node had the same race.
- **Evidence:** A loop over `refuseClients` hit it in 24 of 57,447 rounds, and in none of 50,346 with the fix. CI did not print that node's log, so it is the likely cause of that failure, not a proven one. The summary of a failed test now names each node's reason for exiting.
- **Fix:** `startServer` returns a function that waits for `Serve` to return.
- **Test:** `TestPortOfAStoppedServerIsFree`.
