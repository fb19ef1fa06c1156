# F866: a foreign key between two enum types matches labels by position

- **Status:** Fixed for new keys. A stored key still matches by position, and the changelog says how to find it.
- **Found by** the tester of SQL.
- **Symptom:** The key accepted a label that the parent lacked, and refused the one that it had.
- **Cause:** `checkForeignKeyTypes` compared kinds, and an enum's identity is in the modifier.
- **Fix:** The key gets 42804. A gateway refuses it at once, and a replay from cluster version 5. From that version `RETURN QUERY` refuses another enum too.
- **Not changed:** An SQL function converts its result from any type, where PostgreSQL gives 42P13. Between enums it converts by label, so the value is right.
- **Test:** `TestForeignKeyBetweenTwoEnumsIsRefusedUnlessLogged`, `TestReturnQueryRefusesAnotherEnumFromVersion5`.
