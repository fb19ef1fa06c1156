# F849: a dumped view sees the columns that its tables have gained

- **Status:** Fixed.
- **Found by** the tester of connectors.
- **Symptom:** After a restore, a later column captured an outer reference, entered a `NATURAL JOIN` or a whole row, or made a name ambiguous.
- **Cause:** The dump had the view's original text, and handled only a `*` of its result.
- **Fix:** The dump expands each `*` over such a table or view, and renames a later column that a name could reach. For a whole row it reads the input through a subquery. It binds the result, and gets 0A000 if that fails.
- **Cost:** The restored view has another text, and with a subquery possibly another plan.
- **Tests:** `TestDumpKeepsTheMeaningOfDefinitions`, which also restores into PostgreSQL, and `TestDumpRefusesWhatItCannotReproduce`.
