# F058: purged_at was set while a copy in doubt kept the erased value

**Symptom.** Found by the `privacy` tester. A cross-border copy read a name, an erasure got an earlier position, and a cut left the copy in doubt. Every
checkpoint stored its personal section again.

**Cause.** The gateway delayed `purged_at` only until 10 s after its statement had ended, and only in memory.

**Fix.** A section that may derive from stored values records when they were read. Each checkpoint's purge point excludes the erasures from then until the
position of every such pending record, so the delay survives restarts and does not reach later erasures.

Each node also reads the footprint of such a record at its position. The program's memo tells which values derive from references that are gone there. No replay
can store those, so they leave the section.

The gateway's own sessions did not delay `purged_at` at all, so a deferred call logged a copy after it. Their writes now count like a client's.

**Remains.** A value that the client has read and sent back in the same transaction derives from nothing, and stays until the decision. So does a copy whose
footprint the node cannot read, because an earlier transaction is in doubt there or the versions are gone.

**Tests.** `TestPurgePointExcludesTheErasuresThatACopyInDoubtMayHold`. On a cluster, `TestPurgedAtWaitsForACopyInDoubt`,
`TestCopyInDoubtLosesOnlyTheValuesThatDeriveFromErasedOnes`, `TestPurgedAtWaitsForADeferredCallThatHasReadTheValue`, and the expected failure `F058`.

**Cost.** While such a record has any value, erasures of other subjects in that interval, about a second, also wait for the decision.
