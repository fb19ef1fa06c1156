# F502: a backup's rewrite sometimes finds no owner for a row

- **Found by** `TestErasureReachesExactlyItsSubjectInABackup`, which failed on `0372338`. It had passed on `b72778c`, which has the same server.
- **Symptom:** All three nodes logged "the owner of a row of table "c43_cards", which got a subject key later, is unknown: delete the backup". Six erasures stayed pending for ten minutes, and
  `domicile.erase` waited in `recordErasures` without an acknowledgement.
- **Cause:** Not traced. A guess is a race between `declarationCapturer` and the statement that follows the declaration. The test did not fail in earlier runs, so the new timing of the request path may matter.
- **Why it is open:** No fix was tried, and there is no reproduction.
