# A discarded foreign key cascaded deletes

- **Found by** the `histories` and `concurrency` testers.
- **Symptom:** `ADD FOREIGN KEY ... ON DELETE CASCADE` failed, but concurrent deletes of parents had removed their children. Deferred calls failed for good, and `EXCEPTION` handlers ran, on constraints that were then discarded.
- **Cause:** writers enforced a staged constraint as if it were published.
- **Fix:** a write that violates a staged constraint or index, fails in its expression or would cascade through it gets the lock error (`table.ConvertStagedError`). No handler catches that. The gateway waits for the outcome of the change and runs the write again. Errors that a gateway reports without a replay, such as 54000, keep their code, and are marked so that a deferred call retries. Programs before version 3 replay as before.
- **Tests:** `TestWriteThatConflictsWithAStagedChangeWaits`, `TestRefusalByAStagedIndexIsMarked` and `TestFailureDueToAStagedChangeIsTransient`.
- **Cost:** a violating write waits for the migration instead of failing at once. Inside `BEGIN` it then gets 40001.
