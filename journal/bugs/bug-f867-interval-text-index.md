# F867: an index on the text of an interval disagrees with its table

- **Status:** Open.
- **Found by** the tester of SQL.
- **Symptom:** With `IntervalStyle = iso_8601`, a lookup missed the matching row, and found it by its text in the default style. PostgreSQL refuses the index with 42P17.
- **Cause:** `ResolveCast` calls the cast immutable. The entries have the default style, and the planner matches them with the session's cast.
- **Possible fix:** Make the cast stable from a new cluster version on. Stored indexes must stay writable, and must not serve a session with another style.
- **Related:** Indexes on `version()`, `current_database()` and `to_char(timestamp, ...)` were accepted too, and one on `current_date` got XX000 in `splitIndexDefinition`.
- **Test:** The expected failure `F867`.
