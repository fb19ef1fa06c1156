# F1572: DROP SUBSCRIPTION during a table synchronization leaves slots

- **Status:** Fixed. It was a regression of F937, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** The slots `pg_N_sync_N_N` remained, and the next truncation stopped the slots of the other regions.
- **Cause:** The subscriber ended its worker and dropped the slot before the registration had committed. The creation then finished without its client.
- **Fix:** A connection that ends before any query has followed `USE_SNAPSHOT` drops that slot, unless it has been created again or is streamed.
- **Limits:** The slot remains if the gateway exits, or cannot write to its home, at that moment. It is then listed in `pg_replication_slots`, like any slot whose creator has lost its connection.
- **Test:** `TestSyncSlotEndsWithAConnectionThatNeverUsedIt`.
