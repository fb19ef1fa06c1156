# F1126: a default of `('now'::text)::date` is accepted, and fails every insertion

- **Status:** Open.
- **Found by** the tester of clients and connectors.
- **Symptom:** TypeORM writes `CURRENT_DATE` and `CURRENT_TIMESTAMP(3)` in that form. The migration commits, and each insertion that uses the default gets 0A000.
- **Cause:** DDL only compiles the default, and the time parser refuses the keyword `now` at run time.
- **Possible fix:** Evaluate that cast as the transaction's time, from a new cluster version on.
- **Test:** The expected failure `F1126`.
