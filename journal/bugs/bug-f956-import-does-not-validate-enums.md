# F956: `domicile import` does not validate enum values

- **Status:** Fixed.
- **Found by** the tester of clients.
- **Symptom:** A file with an unknown label was partly loaded, and the server's error quoted the field.
- **Cause:** A type that the tool did not know accepted any text.
- **Fix:** The tool loads the labels from `pg_enum`, also for arrays.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`.
