# F081: a copy past retention never finished while global tables were written

**Found by** the `stress` tester.

**Symptom.** At 14 global writes a second, every round was abandoned with "the source no longer has the rows at the requested seal".

**Cause.** A copy's seal lies 3 s ahead in time, but in the era of the last survey. One more era put it below the source's frontier, and the source refused every such seal.

**Fix.** The source also accepts a seal of an ended era while its time lies ahead. It stands for the end of that era, as it already did when the era ended after the request.
Versions stay for 3 s, and the export detects a missing one as a snapshot read does.

**Test.** The simulation's `TestCopyPastRetentionFinishesUnderGlobalWrites`, which also compares the copied rows with serial execution.

**Cost.** None.
