# F1350: a `BEFORE INSERT` trigger that merges a duplicate gets 42501

- **Status:** Fixed.
- **Found by** the tester of the fixes to imports and dumps.
- **Symptom:** A trigger that updated the existing rider with `NEW.name` and returned NULL failed if the key was generated. That was a regression of the fix of F1261.
- **Cause:** The copy was compared with the subject of the skipped row, which is never stored.
- **Fix:** The comparison is omitted if the skipped row would be its own subject, that subject has no row, and the copies have its home. The receiving rows are then the only holders of the value, as after a direct write. The whole check applies from cluster version 5 on.
- **Cost:** One more read for a skipped insertion that has copied a personal value.
- **Test:** `sql/testdata/version4/trigger_subjects.txt`.
