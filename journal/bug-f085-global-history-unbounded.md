# F085: the history of global tables had no bound in bytes

**Found by** the `stress` tester.

**Symptom.** Updating one global row of 1 MB took every node past three times its `memory_mib`. During a cut any rate of writes sufficed.

**Cause.** Every era stayed for 60 s, and for as long as a home had not left it. Each checkpoint encodes all of them.

**Fix.** The history counts the bytes that its eras supersede. Above half of a bound, eras that no transaction needs are dropped after 1 s. The others cannot be, because
a cut-off region's log will be replayed in them, so at the bound gateways refuse clients' global transactions with 53200. The deletion of dropped tables no longer waits for an era that is gone.

**Tests.** `TestErasAreDroppedEarlyOnlyIfTheyAreLargeAndNoHomeNeedsThem` and `TestHistoryOfGlobalTablesIsBoundedDuringACut`.

**Not covered.** A single node that lags or restarts still reads the global log ahead of its other logs, and holds those eras until it has caught up.

**Cost.** In a long cut, DDL and global writes stop after 64 MiB of superseded rows or 15,000 small writes with the smallest memory, and proportionally later with more.
