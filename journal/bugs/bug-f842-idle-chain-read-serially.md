# F842: no time can be restored from a bucket after a long outage of one region

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** Every restore failed after 40 s with "the backup directory does not respond".
- **Cause:** The search for the first change above the lowest end read each empty increment of an idle home.
- **Fix:** `Chain.SkipEmptyIncrements` finds the next segment in the listings, 32 directories of 1,000 increments at once.
- **Alternative:** A binary search on `MaxTime` would miss the changes of an era that starts before the end of its predecessor. A count of changes would change the format.
- **Test:** `TestSearchSkipsTheEmptyIncrementsAboveTheSeal`.
