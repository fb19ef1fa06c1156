# F117: long IN lists on several columns of an index fail on 10 rows (open)

- **Found by** the `sql` tester.
- **Symptom:** A `SELECT` with three lists of 400 values got 57014, and an `UPDATE` with two of 2,000 got 53200.
- **Cause:** `sql/plan/access.go` adds every list to the prefix, and the scan reads one range for each combination.
- **Fix:** Not attempted.
- **Test:** the expected failure `F117` in `knownissues`.
