# F952: a `COPY` that overlaps a converting `ALTER COLUMN TYPE` gets 22P04

- **Status:** Fixed.
- **Found by** the tester of clients.
- **Symptom:** That code blames the input, so nothing retries it, and `domicile import` exits at a valid line. No row is lost.
- **Cause:** `StartsWithColumnsOf` compares `catalog.Column.Field`, which a conversion changes.
- **Fix:** It compares attribute numbers, which a conversion keeps and a replaced column does not.
- **Test:** `TestCopyUsesTheColumnOrderOfTheTableThatItWrites`.
