# F310: the check against a quarantined bulk write panics

- **Found by** seed 1700272 of the simulation, as a regression of F119's fix. It was not shown on real processes.
- **Symptom:** A nil dereference in `awaitPage`. A client's connection would end with XX000; the gateway's own sessions recover no panic.
- **Cause:** `awaitPendingWrites` reads at the gateway's frontier without a snapshot. An owner that has no version that old, as after a restart, answers `ReadTooOld`, and `awaitPage` then used the missing snapshot.
- **Fix:** Without a snapshot the read is repeated at the owner's frontier. The other readers without one use `ReadGuessing`, which never gets that answer.
- **Test:** `TestQuarantineCheckSurvivesAnOwnerWithOnlyNewerVersions` runs that seed. It panicked without the fix, but the schedules have changed, and it now passes without it. No test forces the order of events.
