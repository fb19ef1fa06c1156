# F1684: a truncation omits a referencing table of another home

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and connectors.
- **Symptom:** After `TRUNCATE riders, coupons`, the slot of us named only `riders`, since `coupons` is homed in eu. The subscriber refused that, and the slot of eu waited for it forever.
- **Cause:** A slot knew only the tables that may have rows in its homes.
- **Fix:** The message also has the truncated tables of other homes that reference a named one. The slots of such a table's home wait for the others, as for a table with a home column.
- **Test:** `TestTruncationNamesTheReferencingTablesOfOtherHomes`.
