# F1131: the first `domicile import` stops a subscription to all tables

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** The subscriber's worker failed, since it lacked `domicile_imports`.
- **Cause:** The ledger is an ordinary table.
- **Fix:** `FOR ALL TABLES` omits a table that was created under that name. One from before the finalization stays published, since its subscribers have it.
- **Test:** `testdata/version4/import_ledger.txt`.
