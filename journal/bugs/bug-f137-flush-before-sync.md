# A Flush before Sync gave a statement its tag and then 40001 (partly fixed)

**Found by.** The `drivers` tester.

**Symptom.** Parse, Bind, Execute, Flush and Sync beside another writer of the row got `UPDATE 1` and then 40001.

**Cause.** A Flush ran the queued calls at once, as an interactive transaction.

**Fix.** A Flush is skipped if the next message has arrived with it and is the Sync. A client that waits for the result before it
sends Sync, as psycopg's `executemany(returning=True)` does, has an interactive transaction by definition: it may still add
statements, so nothing can be committed for it.

**Tried.** Reserving the rows from the Flush to the Sync. Beside three other writers of one row, 10 of 332 such calls then failed instead of
718 of 719. It was not kept: a reservation expires and misses submitted writes, so 40001 remained, and the row's commits fell by half.

**Test.** The scripts of `pgwire`.

**Cost.** None.
