# A backup that failed on a full volume left its directory

- **Found by** the `operations` tester.
- **Symptom:** it was then listed as another cluster's.
- **Cause:** the cleanup matches by the header, which could not be written.
- **Fix:** the creation removes its directory if the header fails.
- **Test:** `TestCreateWithoutSpaceLeavesNoDirectory`.
- **Cost:** none.
