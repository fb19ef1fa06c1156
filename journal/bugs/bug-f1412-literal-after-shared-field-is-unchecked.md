# F1412: CREATE FUNCTION misses a personal literal that follows a shared field of NEW

- **Status:** Fixed.
- **Found by** the tester of the fixes to residency.
- **Symptom:** With `NEW.email := NEW.id || 'x'`, every region stores the literal, and only `CREATE TRIGGER` gets 42501.
- **Cause:** The compilation stops at the first shared operand, and the check ignores that error if the operand has the name of a column.
- **Fix:** In that check, a shared field of `NEW` or `OLD` may meet a personal value, as a column may, so the compilation reaches the literal. A declared variable with the name of a column no longer passes either.
- **What remains:** A whole `NEW` with personal fields, or another error, still ends the check of its expression.
- **Tests:** `TestLiteralOfTriggerFunctionIsCheckedBeforeItIsLogged` and `TestLoadOfADumpSharesOnlyWhatWasShared`.
