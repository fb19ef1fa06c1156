# F1580: one transient 55R01 of a step could fail a migration

- **Status:** Fixed.
- **Found by** reading the code. It was not reproduced on a cluster.
- **Symptom:** None seen. A node that resumes from a pause may get 55R01 for a step, and find its home current just afterwards.
- **Cause:** The worker then recorded that error as the failure of the change.
- **Fix:** It does so only once its steps have got 55R01 for 2 s while its home is current.
- **Cost:** A step that needs an unreachable home fails its change at least 2 s later.
- **Test:** `TestOnlyALastingUnavailabilityFailsAChange`.
