# F867: an index on the text of an interval disagrees with its table

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of SQL.
- **Symptom:** With `IntervalStyle = iso_8601`, a lookup missed the matching row, and found it by its text in the default style. PostgreSQL refuses the index with 42P17.
- **Cause:** `ResolveCast` calls the cast immutable. The entries have the default style, and the planner matches them with the session's cast.
- **Fix:** The text of an interval, `version()` and the names of the database and the schema are stable. So an index on them gets 42P17, as does one on `current_date`, and a routine or view no longer folds such a text in the default style. A stored index stays writable and unique, and serves no lookup.
- **Cost:** A query on such a stored index scans its table, and a dump with the index loads only without it.
- **Not changed:** Indexes on `to_char(timestamp, ...)` and on the text of a date stay accepted. PostgreSQL refuses them for `DateStyle` and `lc_time`, which no session can change here.
- **Tests:** `TestImmutableCallIgnoresTheSession` over all functions, the suite `conversions` in `difftest`, and `sql/testdata/version4/conversions.txt`.
