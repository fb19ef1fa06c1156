# F161: one slow region made global writes time out

- **Found by** the `histories` tester.
- **Symptom:** With br delayed by 3 s each way, global writes in eu got 40003. They committed if br was cut off instead.
- **Cause:** An era started 2.5 round trips to the slowest region ahead, however slow that was (`exec/executor/delay.go`).
- **Fix:** The lead ignores round trips above 2 s. Gateways send such a home no record, so it need not enter an era on time.
- **Test:** `TestUnusableRegionDelaysNoEra/slow`.
- **Cost:** None. A region just below that bound still takes part in transactions, and so still delays global writes by up to 5 s.
