# F940: a personal literal in a trigger function, or in a routine that precedes its table, reaches every region

- **Status:** Fixed if the table exists at the end of the transaction that creates the routine. Open for a body that commits before its table.
- **Found by** the tester of admitted limitations.
- **Symptom:** `CREATE FUNCTION` with `NEW.name := 'Ada'` committed, and only `CREATE TRIGGER` got 42501. By then all regions had the text.
- **Cause:** The personal type check needs the table. `CREATE FUNCTION` does not name that of a trigger, and a dump creates routines before tables.
- **Fix:** Before a gateway submits a transaction, it compiles each new trigger function that has a literal and no trigger. It does so for each table that has the most of the fields of `NEW` and `OLD`
  that the body names, and gives 42501 if a literal or a shared variable meets a personal value. A replay does not, so this needs no gate.
  It does the same for every routine under `check_function_bodies = off`, so `psql --single-transaction` checks a whole dump of PostgreSQL. Only a dump of Domicile and a salvage export are exempt.
- **Cost:** A function for a shared column is refused if a table with a personal column of that name fits equally well. Creating it in one transaction with its trigger avoids that.
- **Tried:** Refusing on every such type error. That refused the usual audit function, since `to_jsonb(NEW)` mixes shared and personal fields.
- **What remains:** Without the table, nothing tells `SET name = 'Ada'` from `SET state = 'open'`.
  - Refusing every unchecked literal would refuse the dumps that exist, which create routines first, and the migrations that create a trigger function before its table.
  - Holding the body in the session until its table exists would acknowledge a definition that a disconnect loses.
  - Storing the body in one region until its first check needs a new kind of catalog entry. That was not attempted.
- **Tests:** `TestLiteralOfTriggerFunctionIsCheckedBeforeItIsLogged`, `TestUncheckedBodyIsCheckedWithTheTablesOfItsTransaction`, `TestTriggersAndRepeatedWordsKeepPersonalValuesAtHome`, and the expected failure `F940`.
