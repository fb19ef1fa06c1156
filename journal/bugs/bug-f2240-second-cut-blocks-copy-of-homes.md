# F2240: a second cut blocks the copy of homes

- **Status:** Open. It is no regression: the test gives the same error and the same warning on `2bd654c9` and on `62a7af7d`.
- **Found by** `domicile check --seed 2240` on a saturated machine, whose promise `availability` failed. A cut of eu lasted 25 s, past the retention of 1 MiB, and us was cut off 3 s after its heal.
- **Symptom:** br got 55R01 for transactions with eu until us returned, 98 s later. eu logged `cannot copy their rows yet` for us and br, and started no round. br copied the rows of eu meanwhile.
  eu also lost its slot, which is [F1484](bug-f1484-cut-loses-first-regions-slots.md).
- **Cause,** from the logs and the code:
  1. us and br had committed common transactions during the cut, so `findClosure` lets eu copy br only together with us.
  2. A copy must lie `GapMargin`, 15 s, above the batch that ends the gap. A log at its bound keeps only its last 10 s, so the source needs up to 5 s of the log of us from after the heal.
     That log stopped earlier in br, so `canSupply` refused the only source. The log has no line that names the failed condition.
  3. A region is readmitted only once it awaits no rows (`IsRegionSettled`).
- **Wrong guesses:** The bound on pending work, the pace of backlogs, retention by free disk space and the pauses of mirrors. `2bd654c9` has none of these changes.
- **Why it is open:** Keeping 15 s of each log would remove only cause 2. The view then has just us and br, so no fence can decide their transactions in flight, and br cannot export
  a home at a seal above them. A fix needs a copy at a seal below those transactions, or a readmission of a region that still awaits rows. The second lets a transaction depend on dropped batches, which
  [the gate](../home-transfer.md#a-stalled-mirror-in-a-connected-region) exists to prevent. Neither was built.
- **Effect on the check:** Its schedule may start a cut before the last one's copy has ended, and expects the majority to commit. So it can report this bug for other seeds too.
- **Test:** The expected failure `F2240`. It also requires that br commits with eu after the second heal.
