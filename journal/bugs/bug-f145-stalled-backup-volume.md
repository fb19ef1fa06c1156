# A stalled backup volume blocked the purge, exits and moves

- **Found by** the `operations` tester.
- **Symptom:** after `backup delete --force`, erasures still waited for the backup, and SIGTERM and `member replace` hung.
- **Cause:** the purge's one goroutine blocked in a system call, and the node waited for it.
- **Fix:** the purge, the listing, the deletion and deferred erasures make their file calls on a goroutine that they can leave behind. A backup or restore leaves its call 5 s after it is canceled, and a backup cancels itself after a call of 2 minutes. A restore otherwise waits, since it cannot be resumed. The kernel may still keep a process with a frozen thread from exiting.
- **Test:** `TestStalledBackupBlocksNeitherThePurgeAfterItsDeletionNorAStop` and `TestNodeStopsWhileItsJobWaitsForAStalledVolume`.
- **Cost:** a blocked thread for each abandoned call.
