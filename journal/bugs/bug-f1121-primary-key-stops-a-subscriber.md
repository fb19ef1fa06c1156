# F1121: ADD PRIMARY KEY on a referenced table stops a subscriber

- **Status:** Fixed from cluster version 5 on, except for [F1320](bug-f1320-primary-key-resends-rows.md).
- **Found by** the tester of clients and connectors.
- **Symptom:** The subscriber got "cannot truncate a table referenced in a foreign key constraint" at each restart.
- **Cause:** That of [F858](bug-f858-primary-key-duplicates-rows.md).
- **Fix:** That of F858.
- **Test:** `TestSubscriberRepeatsRewritesItself`.
