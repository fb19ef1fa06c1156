# F1412: CREATE FUNCTION misses a personal literal that follows a shared field of NEW

- **Status:** Open, as a further form of [F940](bug-f940-unchecked-body-leaks-a-literal.md). No fix was attempted.
- **Found by** the tester of the fixes to residency.
- **Symptom:** With `NEW.email := NEW.id || 'x'`, every region stores the literal, and only `CREATE TRIGGER` gets 42501.
- **Cause:** The compilation stops at the first shared operand, and the check ignores that error if the operand has the name of a column.
- **Test:** The known issue `F940` shows another form.
