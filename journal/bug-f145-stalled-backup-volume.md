# A stalled backup volume blocked the purge, exits and moves

- **Found by** the `operations` tester.
- **Symptom:** after `backup delete --force`, erasures still waited for the backup, and SIGTERM and `member replace` hung.
- **Cause:** the purge's one goroutine blocked in a system call, and the node waited for it.
- **Fix:** the purge, the listing, the deletion and deferred erasures make their file calls on a goroutine that they can leave behind. A running backup or restore still waits for its volume, and the kernel may keep a process with a frozen thread from exiting.
- **Test:** `TestStalledBackupBlocksNeitherThePurgeAfterItsDeletionNorAStop`.
- **Cost:** a blocked thread for each abandoned call.
