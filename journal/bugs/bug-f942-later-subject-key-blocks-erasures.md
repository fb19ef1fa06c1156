# F942: a subject key that is declared during a continuous backup blocks erasures

- **Status:** Fixed from cluster version 5, unless the owner of an archived value is unknown. An earlier fix was undone.
- **Found by** the tester of admitted limits.
- **Symptom:** After one row of the table was archived, the declaration succeeded. Every erasure in the subject table then got 40003 and stayed pending, even for a subject without such rows. A restore returned the values that reads showed as NULL.
- **Cause:** An erasure waited until the table was encrypted again, which never happened to archived changes. Only deleting the backup ended the wait.
- **Rejected:** Refusing the declaration. DDL is replayed from the log, so it cannot read whether a chain has values of the table, and would refuse migrations that work.
- **Tried and undone** (`a9e7b1ce`, `fc4c57e0`): Each node read the chain up to the declaration, and built an index from each owner to its earlier changes. An erasure destroyed their secrets through the subjects of their own rows.
  That acknowledged erasures whose values a restore returned (F1590), and destroyed the values of other persons (F1592). The random histories found neither, because they supplied the index themselves and never ran its builder.
- **No index covers every history:**
  - One secret covers all values of a change. If the row then passes to another owner with only some of them, destroying it loses the first owner's values, and keeping it leaks the second's.
  - An owner's table may have recorded no holders before the declaration, so no answer can name one of them.
  - After the end of a chain, the cluster may give a row another owner, and no file records that.
- **Fix:** The node that rewrites the backup encrypts those changes again (`change_rebinding.go`), so an erasure needs no index and follows the ordinary rule.
  - Each value gets the owners that its row had at the declaration. If the row had lost it by then, it gets those of two positions: its write, and the last one with the value. All are read from the chain, with its last catalog, so a migration in one transaction counts (F1590).
  - The values of one change get separate ciphertexts if their owners differ (F1592). An owner's secret is that of its own position, which separates its holders.
  - It reads each version of a row once for each field (F1593).
  - A first pass changes nothing, and fails if any owner is unknown. An erasure that is still pending destroys its secrets too, so a partial rewrite could lose another person's values.
  - A segment is replaced by a higher version of its name. A note in the chain follows the deletion of the earlier versions, and ends the wait.
  - For a chain that ended before the declaration, the copy of the table as of the declaration must name no further owner.
- **Regressions of this fix:** F1820 to F1822, and F1824 to F1826.
- **Cost:** Three reads of the chain for each such declaration, and temporary space for the versions of the linked tables.
- **What remains:** As for the rest of the backup, an unknown owner keeps the erasures pending until the backup is deleted.
  - No right answer exists if the row lost the value before it had any owner, or if an owner was deleted while its table recorded no holders. The histories in which the value was the erased person's, and another's, leave the same bytes.
  - The rewrite also gives up if the table was truncated, dropped or rewritten without the value, or if the row got its owner after the end of the chain. Those could be solved.
  - An owner that the row had only between the two positions is missed, as in F055.
- **Tests:** `TestErasureReachesTheChangesThatPrecedeASubjectKey`, `TestSuccessorReachesTheChangesThatPrecedeItsSubjectKey`, `TestErasureAwaitsTheChangesWhoseOwnerIsUnknown` and `TestOnlyTheHighestVersionOfASegmentRemains`.
