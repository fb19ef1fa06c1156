# F1485: after a take-over, 'current' destroys the holder that it spares in a continuous backup

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the operator's tools.
- **Symptom:** A full backup had Ada, and a later continuous one had only Grace under her key. A successor of the full backup erased Ada with `'current'`, and Grace's changes were destroyed.
- **Cause:** No backup had both holders, so nothing was asked. Ada's range still covered all positions in every backup of an earlier epoch.
- **Fix:** That of [F1483](bug-f1483-drill-erasure-destroys-other-holder.md).
- **Test:** `TestSuccessorKeepsTheChangesOfAKeyWithAnUnselectedHolder`.
