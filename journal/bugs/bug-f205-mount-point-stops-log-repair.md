# F205: a mounted `personal-log/` stops the repair of a corrupt log

- **Status:** Fixed.
- **Found by** the `scrubs` tester.
- **Symptom:** The node exited at each start with `device or resource busy`.
- **Cause:** It sets a corrupt log aside by renaming its directories.
- **Fix:** The files of a mount point move into a subdirectory of it. They first collect in `incomplete-move/`, whose presence makes the next start repeat the move, so a log never opens with a part of its files. One function lists both kinds of directory for the purge, the destruction of a key and `salvage`.
- **Limit:** An earlier release does not know that subdirectory. So after a rollback it would not delete personal files that are still there.
- **Test:** `raftlog.TestCorruptLogOnAMountPointIsSetAside`, on a file system that refuses to rename those directories.
