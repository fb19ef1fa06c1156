# F1464: an index on `(t.*) IS NOT NULL` commits, and then every write of the table fails

- **Status:** Fixed, from cluster version 5 on. An existing index of that form must be dropped.
- **Found by** the tester of clients and SQL.
- **Symptom:** Each insertion got 42703, and a rename of the table then corrupted the index's text.
- **Cause:** The refusal of whole rows examined the bound expression, in which a null test has already expanded the row.
- **Fix:** The parse tree of an index expression, a predicate or `USING` is examined instead, and gets 0A000 like other whole rows.
- **Test:** `sql/testdata/version4/whole_row_index.txt`.
