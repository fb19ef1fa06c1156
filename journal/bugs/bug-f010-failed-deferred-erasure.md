# A restore applied a deferred erasure that had failed

- **Found by** the `known` tester, from the manual's limits.
- **Symptom:** a deferred call erased and then raised an error. A restore within 30 s returned NULL.
- **Cause:** its tentative ledger entry was written even if the dry run failed, and only time settled it.
- **Fix:** the transaction ends with a write that only a successful dry run declares. After a failed one it cannot commit, and gets no entry. If it fails only in replay, a later entry cancels the first before the call is listed as failed. An entry whose gateway stops before the outcome still applies until it is settled, since the erasure may have been visible.
- **Test:** `TestDeferredErasureSurvivesARestoreUnlessItFailed`, which no longer waits for the settlement, and `TestLaterAttemptCancelsATentativeErasure`.
- **Cost:** one more key in each deferred erasure, and a second sync if an attempt fails.

## A duplicate key

The dry run assumed that an inserted key is absent, so a call that had to fail with 23505 got an entry. It now reads those keys. Only a call that
could have committed gets one. Test: `TestDeferredErasureWithADuplicateKeyNeverEntersTheLedger`.

## Why the rest has no fix

The ledger and the log are separate stores. Lose the region just before the commit, or just after it: the backup has the same bytes in both
runs, and the log is gone. In the second run a client may have seen the call's writes, so the restore must apply the erasure, and therefore does
in the first too. Only hiding every write of a committed call until a second ledger entry would separate them, and a backup that cannot be
reached would then block those rows.

**Failed attempt (`dc43f5f`):** a restore ignored tentative entries, and relied on the entry that follows the commit. The existing test passed. A new one unmounted the backup after the tentative
entry, waited until a read returned NULL, and lost the region. The restore returned the erased name, so the attempt trades the loss for a leak.

## Outcome with format 4

No restore can know the outcome, because a log and the ledger cannot commit together, and the log is lost. A tentative erasure now destroys no secret. A restore omits its values and lists it, and `--ignore-tentative-erasures` returns them. Test: `TestRestoreOmitsAndListsTheTentativeErasuresThatThePurgeHasNotSettled`.
