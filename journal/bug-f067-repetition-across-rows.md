# In a large load, a phone number that another row repeats stays shared (not fixed)

**Found by.** The `known` tester.

**Symptom.** In a `COPY` of 20,000 rows, one row's shared column repeats the personal 10-digit number of another. It is stored in
every region.

**Cause.** The load has 400,000,000 pairs of such numbers, so 4% of loads of unrelated numbers have an equal pair. A match that
likely counts as a coincidence.

**Fix.** None. A load with one repetition and a load with one coincidence are the same input, so refusing the first refuses the
second, and breaks the promise that a coincidence is never refused. Concealing the value is not possible either, since it is
stored in a shared column.

**Test.** The expected failure `F067` in `knownissues`.

**Cost.** None.
