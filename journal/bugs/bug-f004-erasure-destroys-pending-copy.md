# F004: an erasure through a child table destroyed the value of a pending copy

**Symptom.** Found by the `privacy` tester. A cross-border transaction copied `applications.name` to `riders.name`. While it was pending, a later transaction
erased `applications`. Both were acknowledged, and `riders.name` was a reference without a value.

**Cause.** An erasure drops the values of all superseded versions in its spans, and waits only for earlier writers of those spans. The copy only read them. An
erasure of the root table covers every table that can receive the reference, so it was safe.

**Fix.** An erasure or a detachment also reads, in its partition, every other table that can receive a reference from the erased ones (`readCopyTargets`). It
then waits for the copy. Keeping the values for pending readers in the shard was rejected: the shard knows no tables, so any transaction in doubt with the same
partition value would keep erased values on disk.

**Tests.** `TestErasureOfAChildTableReadsTheRowsThatMayReceiveItsValues`, and `TestErasureOfAChildTableKeepsTheValueOfAnEarlierCopy` on a cluster.

**Cost.** An erasure of a child table scans the subject's other personal tables, and gets 55P03 while a write to those rows is in doubt. Programs of version 2
replay as before.
