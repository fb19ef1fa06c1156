# F058: purged_at was set while a copy in doubt kept the erased value

**Symptom.** Found by the `privacy` tester. A cross-border copy read a name, an erasure got an earlier position, and a cut left the copy in doubt. Every
checkpoint stored its personal section again.

**Cause.** The gateway delayed `purged_at` only until 10 s after its statement had ended, and only in memory.

**Fix.** A section that may derive from stored values records when they were read. Each checkpoint's purge point excludes the erasures from then until the
position of every such pending record, so the delay survives restarts and does not reach later erasures. The value itself stays until the record is decided: the
nodes that hold the section do not all execute the erasure.

**Tests.** `TestPurgePointExcludesTheErasuresThatACopyInDoubtMayHold`, and `TestPurgedAtWaitsForACopyInDoubt` on a cluster.

**Cost.** Erasures of other subjects in that interval, about a second, also wait for the decision.
