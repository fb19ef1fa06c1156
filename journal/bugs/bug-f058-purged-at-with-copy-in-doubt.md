# F058: purged_at was set while a copy in doubt kept the erased value

**Symptom.** Found by the `privacy` tester. A cross-border copy read a name, an erasure got an earlier position, and a cut left the copy in doubt. Every
checkpoint stored its personal section again.

**Cause.** The gateway delayed `purged_at` only until 10 s after its statement had ended, and only in memory.

**Fix.** A section that may derive from stored values records when they were read. Each checkpoint's purge point excludes the erasures from then until the
position of every such pending record, so the delay survives restarts and does not reach later erasures.

Each node also reads the footprint of such a record at its position. The program's memo tells which values derive from references that are gone there. No replay
can store those, so they leave the section.

The gateway's own sessions did not delay `purged_at` at all, so a deferred call logged a copy after it. Their writes now count like a client's.

A value that the client has read and sent back derives from nothing in the memo. But the digest of the result covers the reference that the client saw, so the replay fails if that is gone.
The section now lists such references: one stored reference for each statement, table and partition, and each computed one, from the rows that the client has fetched. If one is gone at
the record's position, or derives from one that is, all values leave the section. No values are compared, so this also covers one that the client has edited. The program and its replay are unchanged.

That read failed behind an earlier pending transaction. It now skips each one, and counts as present every reference that the skipped one may store: its own, and those of its footprint at its position.
It also reads only the buckets of the memo's sources, since a replay takes an input only from the row that the memo names.

**Remains.** A copy stays until the decision if the node cannot read its footprint. The versions may be gone, as after a restart, or an earlier transaction on the source's row may touch only other nodes of the zone, so that this one lacks its record. For a value that a client has sent back, that holds for every row of the footprint.

**Tests.** `TestPurgePointExcludesTheErasuresThatACopyInDoubtMayHold`, `TestRequiredReferencesPredictTheFailureOfAReplay`. On a cluster, `TestPurgedAtWaitsForACopyInDoubt`,
`TestCopyInDoubtLosesOnlyTheValuesThatDeriveFromErasedOnes`, `TestCopyBehindAnotherInDoubtLosesOnlyItsErasedValues`, `TestPurgedAtWaitsForADeferredCallThatHasReadTheValue`, and `TestTransactionInDoubtLosesAnErasedValueThatItsClientSentBack`.

**Cost.** While such a record has any value, erasures of other subjects in that interval, about a second, also wait for the decision.
An interactive transaction that stores personal values logs about 11 bytes for each listed reference, in its home only.

**Expected failure.** `F058` leaves an update of the erased row in doubt below the copy, with two nodes in each zone.
