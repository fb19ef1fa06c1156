# F1128: `domicile import` does not validate the home column

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** A file with `EU` for `eu` was partly loaded.
- **Cause:** The catalog shows `region` as `text`.
- **Fix:** The validation compares the column, and `--home`, with `domicile.homes`.
- **What remains:** No catalog identifies a column of type `region` that is not the home column, so only the server checks that.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`.
