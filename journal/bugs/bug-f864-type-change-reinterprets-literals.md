# F864: `ALTER COLUMN TYPE` parses stored literals again as the new type

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of SQL.
- **Symptom:** After a change from `timestamp` to `timestamptz`, later rows got another default than the converted ones. Checks and index predicates changed their meaning.
- **Cause:** An untyped literal in a stored text takes the current type of its column.
- **Fix:** The statement binds each such text with both types, and adds a cast to the old type to each literal whose type would differ. Widening an integer validates the checks again that call a function or shift.
- **Cost:** As in PostgreSQL, a conversion gets 42883 if a check or a predicate then compares two types without an operator.
- **Tests:** `definitions.sql` of the differential test, and `testdata/version4/stored_definitions.txt`.
