# F1921: a committed `global` write counts twice toward the limit until its client has the reply

- **Status:** Fixed. It is a regression of F1901, and no release has it.
- **Found by** the tester of the core.
- **Symptom:** Two sessions of one gateway inserted 55 MB and 40 MB under a limit of 128 MiB. The second got 54000, and succeeded when it was repeated.
- **Cause:** From its execution until its reply, a write is both in the newest snapshot and reserved.
- **Fix:** A write that fits without the other sessions' reservations waits for those, and holds none meanwhile. Only the gateway does this, so it needs no gate.
- **Cost:** Near the limit, such a write can get 57014 instead of 54000, if the others stay in flight.
- **Test:** `TestExecutedGlobalWriteCountsOnceTowardTheLimit`.
