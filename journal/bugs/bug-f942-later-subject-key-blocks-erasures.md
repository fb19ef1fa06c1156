# F942: a subject key that is declared during a continuous backup blocks erasures

- **Status:** Fixed from cluster version 5, unless the backup has ended before the declaration of a key with an owner column.
- **Found by** the tester of admitted limits.
- **Symptom:** After one row of the table was archived, the declaration succeeded. Every erasure in the subject table then got 40003 and stayed pending, even for a subject without such rows. A restore returned the values that reads showed as NULL.
- **Cause:** `markUnboundOwners` waits until the table is encrypted again, which never happens to archived changes. Only deleting the backup ends the wait.
- **Fix:** Each node reads the chain up to the declaration, and builds an index on disk from each owner to its earlier changes. An erasure lists those of its holders in the ledger, and destroys their secrets through the subjects of their own rows.
  A value belongs to every owner that its row had while it kept the value. One that was overwritten before the column was filled belongs to the row's first owner. A key prefix needs no positions.
- **Rejected:** Refusing the declaration. DDL is replayed from the log, so it cannot read whether a chain has values of the table, and would refuse migrations that work.
- **Cost:** One pass over the chain on each node, after each such declaration and each start. That took about 8 s for 200,000 changed rows, with three nodes on four busy cores. The erasures that follow the key wait meanwhile, or get 40003. Each erased change that has an owner column adds about 3 KB to the key store.
- **Limits:** A row that was deleted before it had an owner is erased only by its own key. If the owner's table recorded no holders before the declaration, its earlier holders are erased together.
- **Open:** After the end of a chain, the cluster may give a row another owner, and no file records that. Following only the chain's columns would turn a pending erasure into a silent leak. The rows at the declaration would decide it, but they are only in the memory of some nodes. So such erasures wait for the deletion of the ended backup, as before.
- **Tests:** `TestErasureReachesTheChangesThatPrecedeASubjectKey`, every fourth history with changes, and the known issue `F942`.
