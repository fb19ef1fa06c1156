# F919: the snapshot does not advance if an earlier statement would draw other sequence values

- **Status:** Open.
- **Found by** the tester of client histories.
- **Symptom:** An audit trigger with a `WHEN` clause and a `serial` key fired on one snapshot and not on the next. `FOR UPDATE` got 40001, although no result differed.
- **Cause:** `functionRepeater` requires exactly the same calls, which `COMMIT` does not.
- **Possible fix:** Use `callVerification` for the repetition.
- **Test:** The expected failure `F919`.
