# F1263: salvage disables a foreign key that was added after `DISABLE TRIGGER ALL`

- **Status:** Fixed.
- **Found by** the tester of the fixes to the change feed and to triggers.
- **Symptom:** The new cluster did not enforce it.
- **Cause:** `post-data.sql` disabled the triggers after all keys.
- **Fix:** Such a key follows that statement. If only one of its two disabled sides was enforced, both are.
- **Test:** `TestSalvageRoundTrip`.
