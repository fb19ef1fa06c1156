# A migration of 3,000 tables exhausted memory and stalled every region

- **Found by** the `stress` tester.
- **Symptom:** the gateway grew to 2 GiB, and local writes in another region waited 48 s.
- **Cause:** each DDL statement copies and checks the whole catalog, which no budget counted, and each prepared statement retained its copy. Every node replays the transaction in one step.
- **Fix:** prepared DDL retains no catalog. Each pass over the catalog is charged, and a transaction gets 54000 at 4,000,000 visits of tables, before it is logged. The `schema-changes` tester found that the first fix counted no sequences or routines.
- **Tests:** `TestPreparedDDLRetainsNoCatalog` and `TestDDLOfOneTransactionIsLimited`.
- **Cost:** a larger schema file needs several transactions. The work is still quadratic: the replay of 1,400 tables, just within the limit, took 4 s on a busy machine.
- **Second fix:** DDL that only adds tables extends the catalog's maps, and the erasability checks skip tables that none references. They were also cubic if all tables referenced one. On a busy machine, 1,300 tables then took 1.0 s instead of 2.3 s, and 4 s instead of 9.5 s with one parent (`migration_cost_test.go`).
- **Third fix:** a global batch above 16 KiB is executed in a job, and enters the history when that ends. To the rest of the node it arrives late, which the eras already tolerate. During a migration of 1,300 tables, the slowest local write of another region took 0.05 to 0.08 s instead of 0.67 to 1.73 s, in three alternating runs (`TestLargeGlobalBatchIsExecutedOutsideTheTurn`). Later global batches still wait for the job, and a node that is slower than its home's leader waits for the difference.
