# F1605: a salvage whose global log lacks a `setval` draws the exported keys again

- **Status:** Fixed.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** After the fix of F1487, such a sequence drew 1 again, and insertions got 23505.
- **Cause:** An export cannot tell a lost `setval` from explicit keys that no `setval` followed, and skipping those can exhaust the sequence.
- **Fix:** The sequence continues in the longest gap between its counter, the keys and its limit. That is past the loaded keys, and before a single key near the limit. The columns whose default draws from the sequence count too, and not only its owner.
- **Cost:** A second scan of those tables if a key is past the counter. An intact sequence then skips explicit keys too.
- **Tests:** `TestSalvageSkipsTheKeysThatALostSetvalMayHaveSkipped`, `TestSalvageKeepsAnIntactCounterBelowAnExplicitKey` and `TestKeyHistogramFindsTheLongestGap`.
