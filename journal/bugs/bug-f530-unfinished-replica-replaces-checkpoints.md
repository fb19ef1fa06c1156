# F530: a recovery trusts a replica that cannot finish its replay

- **Found by** further seeds of the disaster `LostInputs`, with three nodes a zone. Two of 12 seeds fail with two regions. No replica diverged.
- **Symptom:** The plan advises removing the checkpoints of `eu-a-2` and `eu-b-2`, which depend on lost batches, because `eu-c-2` has no conflict. After the logs resume, all three need a snapshot.
  If another region has the rows, the plan orders a rebuild, which the simulation cannot run. If none has, the command times out, and the next one refuses with "No running node has a usable checkpoint".
- **Cause:** The trusted replica had itself restarted empty, and needed inputs that its peers had discarded once all three writers had checkpointed. In seed 113 it already knew that, but a node asks for a snapshot
  only after a leader has verified its checkpoint, so its report did not show it. `canReplace` in `recovery/executors.go` required only that it had started each log.
- **Fix:** A report says whether a snapshot is pending, and which nodes have discarded inputs of a waiting transaction. Building it requests the received inputs again, because the resumption drops those, and their sender may be removed.
  The plan trusts the largest set of executors without a conflict that can supply one another. A replica must also have taken the surviving batches of the checkpoint that it replaces.
- **Result:** Of seeds 113 to 152, the 8 that failed now refuse before any change, and the other 32 still complete.
- **Rejected on paper:** Distrusting every replica that waits for inputs. In seed 113 most nodes do, behind transactions that wait for the lost log, so that would refuse recoveries that succeed.
- **Tests:** `TestRecoveryTrustsOnlyReplicasThatCanFinishTheirReplay` in `internal/test/sim`, and `recovery/executors_test.go`.
