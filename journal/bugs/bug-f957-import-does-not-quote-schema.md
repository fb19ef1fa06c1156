# F957: `domicile import` fails for a schema whose name needs quotes

- **Status:** Fixed.
- **Found by** the tester of clients.
- **Symptom:** 3F000 or 42601 for `"Billing"` or `"order"`.
- **Cause:** The ledger's name had the schema without quotes.
- **Fix:** It is quoted.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`.
