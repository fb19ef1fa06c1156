# An import was refused because timestamps of different rows coincided

**Found by.** The `drivers` tester.

**Symptom.** Files of 1,000 trips of one day, with a personal `pickup_at` and a shared `paid_at`, all got 42501.

**Cause.** A timestamp counted as 11 digits of entropy, but one day has 5.

**Fix.** From eight personal timestamps on, their interquartile range and resolution give the chance of a match. Matches far
beyond the expected number, as when one column repeats another, are still refused.

**Test.** `TestEqualTimestampsOfOneDay` in `equality`.

**Cost.** In such a load, a few real repetitions of a timestamp pass as coincidences.
