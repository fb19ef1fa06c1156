# F098: a region whose three checkpoints are corrupt waited, and `recover` said that nothing did

**Found by** the `known` tester, from a limit in the manual.

**Symptom.** With a table file of `rows/` damaged in all three zones, the region served nothing. `recover` exited 0 with "No log waits for lost data".

**Cause.** Snapshots come only from the same region, and `recover` looked only at logs.

**Partly fixed.** `recover` names the nodes and exits 1. All three [keep their files](bug-f141-repair-destroys-values.md), and damage in `personal/` alone repairs itself.

**Remains.** With damaged `rows/` the region stays down until a backup is restored. Two ways to take the rows from another region were examined, and neither was built:

- Its checkpoint is not portable. The outbox, the outcomes, the frozen views and the state of copies are those of its own nodes, and its zones may have another size.
- The copy between regions runs in executors that follow their own log, which here cannot start.

Both would also give up every personal value of the home, although nearly all are intact on its disks.

**Test.** `TestRecoverReportsARegionWithoutAUsableCheckpoint`.
