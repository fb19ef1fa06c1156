# F1632: in a cut, the sweep after DROP COLUMN blocked thousands of other rows

- **Status:** Fixed, except for a race. No release had it.
- **Found by** the tester of the fixes to schema work and deferred calls.
- **Symptom:** With 40 payments in doubt, about 4,100 other rows gave 55P03 until the heal, against 500 without the sweep.
- **Cause:** A step omitted only quarantined rows, and a transaction is quarantined only once it is overdue. Until then each of a node's four slots ran steps until one waited behind a payment, with its 500 writes.
- **Fix:** Just before it is submitted, a step omits each row with a pending write, and leaves it to the pass.
- **Limit:** A transaction that is sequenced between that check and the step, and then stays in doubt, still blocks that step's rows.
- **Cost:** One local read for each swept row.
- **Test:** `TestSweepOmitsRowsWithPendingWrites`. The expected failure `F1632` forces the race on a stub of the gateway.
