# F1605: a salvage whose global log lacks a `setval` draws the exported keys again

- **Status:** Fixed for the keys that precede a gap of 65,536 values, within half of the sequence's remaining values. The report names the others.
- **Found by** the tester of the fixes to growth and upgrades.
- **Symptom:** After the fix of F1487, such a sequence drew 1 again, and insertions got 23505.
- **Cause:** An export cannot tell a lost `setval` from explicit keys that no `setval` followed, and skipping those can exhaust the sequence.
- **Fix:** The sequence skips the keys up to the first such gap, or else the longest. So an intact one moves only if it would soon have met a key. All columns whose default is `nextval` count, and not only its owner.
- **No exact repair exists.** Keys beyond that gap may have followed a lost `setval`, or be the range of another source that goes on filling it. Both leave the same files, and each needs the opposite counter. Always taking the longest gap was tried, and caused [F2020](bug-f2020-salvage-moves-intact-sequence.md).
- **Cost:** A second scan of those tables if a key is past the counter.
- **Tests:** `TestSalvageSkipsTheKeysThatALostSetvalMayHaveSkipped`, `TestSalvageKeepsAnIntactCounterBelowAnExplicitKey` and `TestKeyHistogramFindsTheFirstSufficientGap`.

The expected failure `F1605` shows what remains.
