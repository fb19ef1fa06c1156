# F890: a `BEFORE` trigger copies `NEW`'s personal values to another data subject

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** An audit table got each new name, where the rider's erasure does not look.
- **Cause:** A client's value has no subject until a row stores it, and the check accepted it anywhere.
- **Fix:** From cluster version 5 on, such values and all that derive from them are marked while the triggers run. Each row that receives one must have the subject of the resulting row, or the write gets 42501.
  Giving the values the proposed row's key was rejected. A trigger can still change that key, and a new row of a table with an owner link is not stored yet, so a copy within its subject would have been refused.
- **Test:** `sql/testdata/version4/trigger_subjects.txt`, with both versions.
