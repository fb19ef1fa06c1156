# F199: a refusal called the gateway's own region unreachable

- **Found by** `domicile check --seed 9201 --duration 90s`.
- **Symptom:** After a heal, eu refused cross-border work with `home "eu" is unreachable or has no quorum`, while it committed local work.
- **Cause:** `checkView` used that message for every home outside the view.
- **Fix:** The message says that the other regions have not readmitted the home yet. The SQLSTATE is still 55R01.
- **Test:** `TestRegionOutsideTheViewSaysThatItAwaitsReadmission`.
- **Cost:** None.
