# F215: an advisory lock passed on before its holder's migration was published

- **Found by:** the `ledgers` tester.
- **Symptom:** A canceled migration got 40003, and its session unlocked. The next holder saw the old routine, and seconds later the new one.
- **Cause:** The release waited only for the outcome of the homed record, which precedes the publication.
- **Fix:** It also waits for `findEffectivePosition`, as `domicile.transaction_status` does, and passes that era to the next holder.
- **Test:** `TestLockPassesAfterItsHoldersMigrationIsPublished`.
- **Cost:** The lock is held until another node has published the abandoned change, which takes a few seconds.
