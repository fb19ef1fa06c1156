# F872: a parameter of an enum type compares as text

- **Status:** Fixed from cluster version 5, with F950 and F873.
- **Found by** the tester of SQL.
- **Symptom:** `WHERE state = $1 AND $1 < 'accepted'` and `greatest($1, $2)` used the alphabet, so a query or an `UPDATE` missed rows. `SELECT $1` accepted an invalid label.
- **Cause:** `Prepare` dropped a declared enum type, and an inferred one made the parameter text that each use converted like a separate literal.
- **Fix:** The parameter has the enum type, declared or from its first use. Its slot still holds text, which every read converts. A descriptor carries the OID of a declared enum.
- **Cost:** A parameter that is compared with both an enum and a text gets 42883, as in PostgreSQL. Before the finalization the wrong order remains, because a replay computes it.
- **Test:** `TestEnumParameterComparesByLabelOrderFromVersion5`, `TestReplayKnowsTheDeclaredEnumType`, and `compareEnumParameters` in difftest.
