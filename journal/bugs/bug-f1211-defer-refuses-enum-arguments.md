# F1211: domicile.defer refuses a routine with an enum parameter

- **Status:** Fixed from cluster version 5.
- **Found by** a search for the cause of F872 elsewhere.
- **Symptom:** 0A000 "this conversion to an enum type is not supported".
- **Cause:** The arguments were parsed without the catalog, which has the labels.
- **Fix:** The labels are checked against the catalog and queued as text, which F872's parameters convert.
- **Test:** `TestDeferredRoutineTakesEnumsFromVersion5`, `TestStockClients/deferred_enums`.
