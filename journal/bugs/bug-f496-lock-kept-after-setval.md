# F496: a lock that was unlocked after a setval is kept during a wait

- **Status:** Fixed for DDL, and open for `pg_sleep`.
- **Symptom:** A migration that calls `setval`, unlocks one lock and waits for another was in a deadlock that PostgreSQL does not have.
- **Cause:** The next holder must see the call, and [no call of a discarded attempt may be visible](../transactional-setval.md). An attempt that may be discarded can thus release the lock only by starting again.
- **Fix:** A transaction with DDL that is sent whole now starts again as well, through the retry that follows its conflicts. Its client has seen nothing.
- **Open:** A transaction that has read a row keeps the lock during `pg_sleep`. That delays a waiter, and causes no deadlock. A restart there was not built. 74db538 released the lock, at the price of F024.
- **Cost:** Such a migration runs twice, and skips the values that it has drawn.
- **Test:** `TestMigrationReleasesAnUnlockedLockBeforeAWait`. The open part has the case `sleepAfterSetvalAndUnlock`.
