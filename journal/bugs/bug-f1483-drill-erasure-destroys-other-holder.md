# F1483: a take-over lets a drill's erasure destroy another holder's archived values

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the operator's tools.
- **Symptom:** A key passed from Ada to Grace during a continuous backup. A drill erased Ada and took over. The command said that the erasure stays pending, and had already destroyed Grace's changes.
- **Cause:** A holder whose live values are cleared is always selected, and its range covers all positions in a backup of an earlier epoch.
- **Fix:** An erasure leaves the changes of a key in such a backup intact unless it selects every holder that the backup has. The ledger lists those exceptions.
  Ada stays a candidate there, so an answer that divides the two gets 55000, and one that spares both does not complete the drill's erasure.
- **Cost:** That erasure stays pending until both holders are erased or the backup is deleted. Until then a restore can return Ada's changes.
- **Test:** `TestSuccessorKeepsTheChangesOfAKeyWithAnUnselectedHolder`.
