# F496: a lock that was unlocked after a setval is kept during a wait

- **Symptom:** A migration that calls `setval`, unlocks one lock and waits for another is in a deadlock that PostgreSQL does not have.
- **Cause:** The next holder must see the call, and [no call of a discarded attempt may be visible](../transactional-setval.md). An attempt that may be discarded can thus release the lock only by starting again.
- **Why it is open:** A transaction with DDL and rows runs on a fixed snapshot, where a restart becomes 40001. A restart for `pg_sleep` was not built. 74db538 released the lock in both cases, at the price of F024.
- **Test:** An expected failure in `knownissues`.
