# F1941: the loss of a gateway at the end of a synchronization leaves its table unreplicated

- **Status:** Fixed, except for the milliseconds between one write in the home and its answer. It was the remainder of F1683.
- **Found by** the tester of clients and connectors.
- **Symptom:** A gateway was killed during `DROP_REPLICATION_SLOT`. The subscriber then asked for that slot forever, and got 42704.
- **Cause:** The drop took effect in the home, but its answer awaited a global write, for up to a second.
- **Fix:** The gateway answers first, and deletes the slot in its next maintenance. A creation of that name deletes it itself, at any gateway.
- **Limits:** A connection that breaks between the commit of that write and the answer still strands the table, whose `srsubstate` stays `f`. Remove it from the subscription, and copy it again. PostgreSQL's own publisher has such an interval too. Keeping the dropped slot readable would hold back the other slots, as in [F1575](bug-f1575-sync-slot-stops-feeds-in-cut.md), or else let them assign other LSNs.
- **Test:** `TestCreationReplacesADroppedSyncSlotThatAwaitsItsDeletion`. No test forces a kill into the interval, since only time would show it.
