# F1210: an aggregate does not charge for a large numeric state

- **Status:** Fixed from cluster version 5.
- **Found by** a search for the cause of F965 elsewhere.
- **Symptom:** After one input with 16,000 digits, each row of `sum` or `max` took 100 µs and one step. So a replay could run for half an hour.
- **Cause:** Only the inputs were charged, and the state keeps the digits of the largest.
- **Fix:** Each row is charged at least for the largest input so far.
- **Test:** `TestAggregateChargesForALargeStateFromVersion5`.
