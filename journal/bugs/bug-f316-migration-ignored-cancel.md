# F316: a migration in a cut-off region ignored a cancel for 11 s

- **Found by:** the `timelines` tester.
- **Symptom:** eu was cut off after it had staged a migration. A cancel got its 57014 after 11 s.
- **Cause:** The steps, the discard and the publication ran in sessions of their own, which the cancel did not reach, with timeouts of up to 10 s.
- **Fix:** `QueryDetached` stops waiting for a step at the cancel, and for the discard or the publication 1 s later. They continue in the background.
- **Test:** `TestCutOffMigrationAnswersACancel`.
- **Cost:** If the discard takes over 1 s, the locks outlast the 57014.
