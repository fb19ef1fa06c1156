# F1982: a successor's erasure destroys an abandoned holder that precedes its subject table

- **Status:** Fixed from cluster version 5.
- **Found by** the fixer of F1825.
- **Symptom:** After the restored time, the earlier cluster inserted a rider, and then gave the table its first personal column. The successor gave that key to another rider, whose erasure destroyed the first one's archived values without 55000.
- **Cause:** A take-over finds the abandoned holders by their holder rows, and that rider had none.
- **Fix:** It also registers each row that the abandoned changes have written before its table became a subject table.
- **Cost:** If the abandoned changes have DDL, a take-over or a recovery reads the chain once more, or twice if such a table exists. A row that they have only updated counts as another holder, so its erasure asks.
- **Test:** `TestSuccessorAsksAboutAnAbandonedHolderThatPrecedesItsSubjectTable`.
