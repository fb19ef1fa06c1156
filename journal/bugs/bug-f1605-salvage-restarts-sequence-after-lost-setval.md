# F1605: a salvage whose global log lacks a `setval` draws the exported keys again

- **Status:** The report names the sequence. Its counter stays as the files have it.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** After the fix of F1487, such a sequence drew 1 again, and insertions got 23505.
- **Cause:** An export cannot tell a lost `setval` from explicit keys that no `setval` followed, and skipping those can exhaust the sequence.
- **Test:** `TestSalvageKeepsAnIntactCounterBelowAnExplicitKey`. The expected failure `F1605` shows what remains.
