# F198: a node whose `personal/` is a mount point exits at a snapshot

- **Found by** the `membership` tester.
- **Symptom:** It failed with `device or resource busy`, and again at each start.
- **Cause:** The reset also removed the directory itself.
- **Fix:** `filesync.RemoveDirectory` accepts EBUSY for the directory that it has emptied.
- **Test:** `filesync.TestMountPointIsOnlyEmptied`.
