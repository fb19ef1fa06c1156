# F1962: the erasure of a key that `bd2cc5f` has reused destroys the earlier holder's backed-up values

- **Status:** Open. No byte records the reuse.
- **Found by** the tester of the operator's tools.
- **Symptom:** On `bd2cc5f`, a backup had rider 42, who was then deleted, and another person got that key. After the upgrade, the new rider's erasure got no 55000, and a restore had NULL for the earlier one.
- **Cause:** The conversion of a backup finds reused keys by the records of deletions, which begin with `74db538`.
- **Why no exact fix exists:** Deleting and inserting the row leaves the same bytes as overwriting all its values.
- **Rejected:** Asking about each key whose live row shares no value with the backup. `bd2cc5f` promised that an erasure reaches its key in every backup, and `a83b7af` converts these backups without that question. Programs that reuse no key would get 55000.
- **Workaround:** The upgrade steps say to take a new backup and delete the older ones. The manual now states the limit too.
- **Test:** The expected failure `F1962`.
