# F1413: a trigger function for a shared column is refused because of another table

- **Status:** Fixed for literals such as `''`. Open for the others, as a cost of the fix of [F940](bug-f940-unchecked-body-leaks-a-literal.md).
- **Found by** the tester of the fixes to residency.
- **Symptom:** `IF NEW.name = ''` for `products.name` gets 42501 while `riders.name` is personal. `a83b7af` accepts it.
- **Cause:** `CREATE FUNCTION` does not name the table, so the gateway refuses if any table that fits would.
- **Rejected:** Refusing only if all of them would. Any table with a shared `name` would then let a rider's name reach every region.
- **Fix:** The check accepts a literal without a letter or a digit, which holds no personal data.
- **What remains:** `NEW.name := 'untitled'` for `products` has the text and the catalog of `NEW.name := 'Ada'` for `riders`, apart from the literal. One of the two answers is wrong until a body can wait in one region for its trigger.
- **Tests:** `TestLiteralOfTriggerFunctionIsCheckedBeforeItIsLogged`, and the known issue `F1413`.
