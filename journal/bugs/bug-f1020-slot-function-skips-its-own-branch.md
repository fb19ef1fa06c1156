# F1020: a branch with a slot function loses its other writes

- **Status:** Fixed.
- **Found by** the tester of the remaining promises.
- **Symptom:** A block that tests `pg_replication_slots`, changes a slot and writes a row succeeded without the row.
- **Cause:** The dry run changed the slot. The replay then read another `pg_replication_slots`, and the retry took the other branch.
- **Fix:** Slot functions, signals, resets of statistics and backup commands form one kind, `irreversibleFunction`. In an execution that may be logged, one runs only if every attempt must repeat the call: before the first row is read, or in an interactive block that has not read the slots. Otherwise it gets 0A000 before it acts. The dry run of a commit never makes such a call.
- **Cost:** A transaction that is sent whole can no longer call a slot function after a read or a write. PostgreSQL refuses the creation after a write too. No order of the attempts gives a right answer there, and the LSN of a creation is needed before the commit.
- **Test:** `TestSlotFunctionActsOnlyInAnExecutionThatCounts`.
