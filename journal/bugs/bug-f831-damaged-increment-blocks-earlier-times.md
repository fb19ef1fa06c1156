# F831: a damaged increment in the middle of a chain blocks every time

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** Every restore failed with that file's error, and `backup list` showed no range.
- **Cause:** The search for the newest time failed at any damaged file that it probed.
- **Fix:** That search reports the damage, and the coordinator lowers the end of the range to it. A restore without `--until` is refused if damage has lowered the end, also that of the last increment, where it had exited 0 with less than was archived. An error that proves no damage fails the search.
- **Unchanged:** `backup list` shows the whole range if its search does not meet the damaged file. The restore then refuses the later times, before it changes anything.
- **Test:** `TestSearchForTheNewestTimeEndsAtADamagedIncrement`, `TestUnreadableIncrementIsNotTakenForDamage`, `TestDamagedIncrementsLeaveOnlyTheEarlierTimes`.
