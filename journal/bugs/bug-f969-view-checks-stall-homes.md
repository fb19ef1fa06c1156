# F969: with 100 views, a migration stops every home

- **Status:** Fixed from cluster version 5 on. Before that, a replay must refuse exactly what `a83b7af` refuses, and so compiles every view.
- **Found by** the tester of stress.
- **Symptom:** A transaction that created 100 functions stopped the writes of all regions for 22 s.
- **Cause:** Each such statement compiled every view, and was charged a constant for it.
- **Fix:** A statement compiles only the views whose text has the name of an object that it has changed. A search for words needs no stored list, so it covers the views of version 4. A cascade continues with the dropped
  views' names. The expanded text counts toward the transaction's limit on DDL, and one statement expands at most 8 MiB.
- **Cost:** A transaction whose DDL compiles more than 8 MB of views gets 54000. That much still delays the next era by seconds. A compilation does not poll the timeout.
  A view no longer depends on the tables in the bodies of its routines, as in PostgreSQL.
- **Tests:** `TestMigrationCompilesOnlyTheViewsThatItAffects` and `TestExpansionOfViewsIsBounded`.
