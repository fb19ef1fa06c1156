# F1126: a default of `('now'::text)::date` is accepted, and fails every insertion

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** TypeORM writes `CURRENT_DATE` and `CURRENT_TIMESTAMP(3)` in that form. The migration commits, and each insertion that uses the default gets 0A000.
- **Cause:** DDL only compiles the default, and the time parser refuses the keyword `now` at run time.
- **Fix:** A cast of a string reads `now`, `today`, `tomorrow` and `yesterday` from the transaction's clock, also in a stored default. An index has no clock, so such a value still gets 0A000 there, as does an untyped literal.
- **Tests:** The suite `conversions` in `difftest`, and `sql/testdata/version4/conversions.txt`.
