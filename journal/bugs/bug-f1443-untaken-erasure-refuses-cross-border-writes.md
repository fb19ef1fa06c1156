# F1443: a transaction that erases nothing is refused as a cross-border erasure

- **Status:** Fixed.
- **Found by** the tester of the core.
- **Symptom:** A trigger that erases closed accounts made every cross-border update of its table fail with 0A000, and deferred ones for good.
- **Cause:** The refusal followed from what the statements may do.
- **Fix:** It follows from the dry run. If that erased nothing, the footprint has no pending erasure, so a replay that erases is aborted, and the next dry run is refused. Replicas of any version behave alike.
- **With DDL:** The same holds for the homed record of a staged change, which was refused if one of its statements might erase.
- **Test:** `TestOnlyAnErasureThatRunsExcludesOtherHomes` and `TestUntakenBranchDoesNotDecideTheScopeOfAnErasure`.
