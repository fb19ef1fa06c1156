# F895: a trigger that can fire itself needs `domicile_read_personal`

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** Every `UPDATE` of a table with a personal column got 42501 if its trigger updated that table, although it named only shared columns.
- **Cause:** The inner statement is compiled before the rest of the trigger's body, which was assumed to read personal values.
- **Fix:** From cluster version 5 on, the linker repeats the compilation with the fields that the whole body reads and assigns, as it does for the effects of a recursive routine.
- **Cost:** At most one more pass for such a statement's compilation.
- **Test:** `sql/testdata/version4/trigger_personal_values.txt`, with both versions. It also has a body that reads a personal value after its recursive statement.
