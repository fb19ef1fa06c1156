# F1413: a trigger function for a shared column is refused because of another table

- **Status:** Open. It is a cost of the fix of [F940](bug-f940-unchecked-body-leaks-a-literal.md), which stays because the leak was worse.
- **Found by** the tester of the fixes to residency.
- **Symptom:** `IF NEW.name = ''` for `products.name` gets 42501 while `riders.name` is personal. `a83b7af` accepts it.
- **Cause:** `CREATE FUNCTION` does not name the table, so the gateway refuses if any table that fits would.
- **Rejected:** Refusing only if all of them would. Any table with a shared `name` would then let a rider's name reach every region.
- **Test:** The known issue `F1413`.
