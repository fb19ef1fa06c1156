# F018: `recover` refused or forked, although a mirror had the missing commits

**Found by** the `known` tester, from a limit in the manual.

**Symptom.** Two zones lost their disks while the third was 100 ms behind. `recover` refused. After `--accept-fork`, eu lacked about 50 acknowledged
rows that us had, and the regions never committed together again.

**Cause.** `recover` used only the region's own copies. Its check for a fork also had holes: one answering node stood for a whole region, also a wiped
one; it compared seal times, not batches; it chose the longest copy by seal, where Raft chooses by term; and it ignored the checkpoints behind a mirror.

**Fix.** Before the loss is accepted, the longest copy subscribes to a mirror, and appends the missing batches as the entries of a new term. It replaces
an uncommitted suffix that a later leader had overwritten. The command then plans again, so the step is durable and can be repeated. Mirrors now keep
what the home keeps for its slowest zone; before, they dropped a batch about a second after all regions had it.

Letting the new leader fetch the batches before its first seal was rejected: a restart between the decision and the fetch would have forked the log.

The personal values of those batches are lost. With no value stored, a read took it for an erasure and restarted until its timeout. So a marker is
stored, which gives XX001 at once, and for which `domicile.resolve` is NULL.

**Tests.** `TestRecoverTakesBackTheCommitsThatOnlyAMirrorHas`, `TestRepairCompletesTheLogOfAZoneThatWasCutOff`, `TestPlanExtendsALogToEveryCopyOrRefuses`.

**Cost.** See [F142](bug-f142-recovered-mirror.md).

**Remains.** `recover` still refuses if the copy is behind that retention, as when all three zones are lost, or if a mirror is ahead of a cross-region log.

**Zones disagreed on the marker.** Found by the `recovery` tester: a node that had executed such a batch kept the real values, while its replica stored the marker
and gave XX001. Reads, copies, backups and the repair of slots now treat the marker as a missing value, and use it only if no zone has the real one
(`TestCopiesAndBackupsTakeLostPersonalValuesFromAnotherZone`). So using a marked value needs all three zones. A snapshot still copies its source's markers, unless the receiver has the values, until
the values are computed again.
