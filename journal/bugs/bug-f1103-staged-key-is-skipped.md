# F1103: a key that a migration adds with `ENABLE TRIGGER ALL` is published with orphans

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** Writers between the validation and the publication inserted orphans.
- **Cause:** They enforce a staged key under the table's earlier definition, whose triggers were still disabled.
- **Fix:** From cluster version 5 on, a key that is being validated is always enforced.
- **Test:** `TestStagedForeignKeyIsEnforcedDespiteDisabledTriggers`.
