# F047: a lagging gateway logged a personal value as shared

- **Found by:** the `clients` and `leads` testers.
- **Symptom:** A migration made a column personal and returned. The next `INSERT`, `COPY` or `CALL` at another gateway of the region put the value on foreign links and disks.
- **Cause:** A homed dry run used the era that the node had executed. Replay aborted the record as a stale guess, but only after it had been mirrored, or sent abroad by the gateway itself.
- **Fix:** `confirmEra` fetches the region's read index once for each client call that may write or take an advisory lock, in every read mode, before anything is bound. Just before submission, `checkClassification` also binds again if an era that the node has received but not entered makes the statement use personal values. That covers DDL that another region has acknowledged, provided that this node has received it. A statement that is concurrent with the DDL, in a region that has neither acknowledged nor received it, is still classified by the old definition.
- **Test:** `TestLaggingGatewayUsesAcknowledgedDefinitions`.
- **Cost:** One round trip between zones before each write, shared by the requests of one batch of sockets. Rounds used to end after 200 ms, which would have stopped the writes of a zone behind slower links, so they now wait up to 800 ms while replies are late.
