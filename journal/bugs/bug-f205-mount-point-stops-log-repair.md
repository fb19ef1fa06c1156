# F205: a mounted `personal-log/` stops the repair of a corrupt log (partly open)

- **Found by** the `scrubs` tester.
- **Symptom:** The node exited at each start with `device or resource busy`.
- **Cause:** It sets a corrupt log aside by renaming its directories.
- **Fix:** The error now tells the operator to move the files. The repair is not automatic there: that needs another place for files that are set aside, which the purge must then know. The manual never promised mounted subdirectories, and now states the limit.
- **Test:** `raftlog.TestCorruptLogOnAMountPointNamesTheRemedy`.
- **Expected failure:** `raftlog.TestKnownIssueF205`, on a file system that refuses renames.
