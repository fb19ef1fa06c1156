# In a large load, a phone number that another row repeats stays shared (partly fixed)

**Found by.** The `known` tester.

**Symptom.** In a `COPY` of 20,000 rows, one row's shared column repeats the personal 10-digit number of another. It is stored in
every region.

**Cause.** The load has 400,000,000 pairs of such numbers, so 4% of loads of unrelated numbers have an equal pair. A match that
likely counts as a coincidence.

**Fix.** The matches of numbers of 8 to 18 digits are counted. If there are more than two plus ten times what the density of the personal
numbers predicts, they are repetitions. In this load that takes three, or five inside longer texts.

**Not fixed.** One or two repetitions are the same input as coincidences. `go test ./internal/sql/equality -run Unrelated -v -loads 200`
measures what refusing them would cost, on 200 generated loads of 20,000 rows with unrelated 10-digit numbers:

| Personal; shared | Loads with a match between rows | Refused by the count |
|---|---|---|
| Uniform; uniform | 10 | 0 |
| Mobile numbers; serial IDs in their range | 152 | 0 |
| Mobile numbers; Unix times of one year | 138 | 0 |
| Both with a third in one area code | 200 | 0 |
| Both Unix times in whole minutes | 200 | 0 |

A retry of a refused load fails again, so refusing every match would block most such loads.

**Tried and failed** (`7cb0ee8`). One match counted as a repetition if the density predicted at most 0.1. That refused 10 of the 200 uniform loads and none of the
others. It only moves the bound, to about 30,000 rows, and an import of 100 such batches would almost always fail.

**Test.** `bulk_test.go` in `equality`, and the expected failure `F067` in `knownissues`.

**Cost.** A load with such a match sorts its personal numbers.
