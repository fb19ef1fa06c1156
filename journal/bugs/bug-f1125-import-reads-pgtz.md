# F1125: `domicile import` reads timestamps in the zone of `PGTZ`

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** Timestamps without an offset were stored shifted, with exit status 0.
- **Cause:** pgx sends `PGTZ` as a startup parameter.
- **Fix:** The command ignores `PGTZ`, and sends `timezone=UTC` unless the URL has that parameter. That also overrides `PGOPTIONS`.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`.
