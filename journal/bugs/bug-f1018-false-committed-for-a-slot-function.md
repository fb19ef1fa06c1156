# F1018: the status of a transaction with a slot function is falsely `committed`

- **Status:** Fixed.
- **Found by** the tester of the remaining promises.
- **Symptom:** After a cut, the ID of a 40003 was `committed`, although the transaction had never been submitted. The slot was half created.
- **Cause:** The client got the ID of the internal write that registers a slot.
- **Fix:** The registration has no visible effect, so its 40003 becomes 55R01 or 57014. From cluster version 5 on, `pg_replication_slots` omits a slot without a state, and maintenance removes one after two minutes. The write that completes a creation or a drop gives an ID with `IsSideEffect`, whose status ends as `aborted`. The replication commands share that code.
- **Cost:** After such a 40003 the client must read `pg_replication_slots`. Until the removal, dropping an unlisted slot succeeds instead of giving 42704.
- **Test:** `TestInterruptedSlotFunctionReportsATrueOutcome`, `TestUnfinishedSlotIsListedOnlyBeforeClusterVersion5`. No test waits for the removal, which was seen once on real processes.
