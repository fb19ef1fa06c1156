# F875: an `AFTER DELETE` trigger cannot copy a personal value within its subject

- **Status:** Fixed.
- **Found by** the tester of SQL, and the tester of privacy and access control.
- **Symptom:** 42501 when a trigger copied the token of a deleted card, or of one whose key had changed, to the same rider's history.
- **Cause:** The transaction recorded that the row had left its subject, but not which subject that was.
- **Fix:** From cluster version 5 on, it records the keys that led to the subject. Such a value can go to that subject, unless the row has also had another one in the transaction, or one of those keys has been erased since.
- **Cost:** Deleting a row that is several declared keys away from its subject reads the rows in between.
- **Tests:** `sql/testdata/version4/trigger_personal_values.txt`, with both versions, and `TestTriggersAndRepeatedWordsKeepPersonalValuesAtHome`, which also deletes at a foreign gateway.
