# F2061: a `CHECK` that names the whole row cannot be validated

- **Status:** Open. No fix was attempted. `a83b7af` has it too.
- **Found by** a tester of the fixes to the salvage.
- **Symptom:** `CREATE TABLE` accepts `CHECK (trips IS NOT NULL)`, and writes enforce it. Adding or validating it gets 42703. So a salvage leaves it `NOT VALID`.
- **Cause:** `compileRowExpression` resolves every name as a column.
- **Test:** The expected failure `F2061`.
