# F846: a conversion in a table without a primary key sends old rows that never existed

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** Each update had NULL for the converted column in its old row.
- **Cause:** The old row was decoded with the new definition, whose field it lacks.
- **Fix:** A row that ends before the new field is read from the earlier column of the same attribute number. If the types differ, that value is sent as text, also in a binary stream.
- **Test:** `TestChangeFeedFollowsStagedChanges`.
