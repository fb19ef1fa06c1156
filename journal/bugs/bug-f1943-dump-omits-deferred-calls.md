# F1943: `pg_dump` omits the queued deferred calls

- **Status:** Open. No fix was attempted. `a83b7af` has it too, and the manual now states it.
- **Found by** the tester of clients and SQL.
- **Symptom:** Clients debited an account and deferred the credit. A dump under that load had about 20 debits without their calls, and neither it nor its load reported that.
- **Cause:** A dump presents only the catalog and the tables. The queues and the idempotency keys are neither.
- **Considered:** Refusing a dump while a call is queued would stop every dump of such a workload, also those of the schema or of unrelated tables, which the server cannot tell apart when they start.
  Dumping the calls needs an object whose load queues them in their own homes and roles, after the last table and constraint. A backup has them.
- **Test:** The expected failure `F1943`.
