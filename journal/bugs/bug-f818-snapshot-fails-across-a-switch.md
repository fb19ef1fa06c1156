# F818: after a switch of buckets, a young snapshot gets 72000 for an updated personal value

- **Status:** Open.
- **Found by** the tester of growth.
- **Symptom:** A read-only transaction was 3 s old when it scanned a table in which one name had been updated since the switch. So a report or a dump can fail during every move.
- **Cause:** `readAcrossSwitch` takes any difference from the newest personal values for an erasure.
- **Possible fix:** Ask the new owner for the version at the start of the switch's era, which only an erasure empties.
- **Test:** The expected failure `F818`.
