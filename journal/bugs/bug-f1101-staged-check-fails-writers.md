# F1101: writers get 42704 while a staged constraint names a staged type

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** During `CREATE TYPE ...; ALTER TABLE ... ADD CHECK (state::that_type ...)`, inserts got 42704, and deferred calls failed for good.
- **Cause:** Writers enforce a pending expression against the catalog from before the change, which lacks the type.
- **Fix:** From cluster version 5 on, a change that alters an enum type or an extension locks the tables whose pending work has an expression.
- **Cost:** Statements on such a table wait during the validation, even if the expression names none of the changed types.
- **Test:** `TestWriteWaitsForAStagedExpressionThatNeedsAStagedType`.
