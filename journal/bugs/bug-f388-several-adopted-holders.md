# F388: `'former'` erased several holders in adopted backups

- **Found by** the comparison that tested the fix of [F352](bug-f352-deletion-before-adopted-backup.md).
- **Symptom:** the earlier cluster's later backups had different holders of one lost key. After the take-over, `'former'` erased them all instead of getting 55000.
- **Cause, fix and tests:** those of [F364](bug-f364-several-lost-holders.md).
- **Check:** with that fix, real clusters return 55000 if the key is in the restored backup, if it is not, and if the first holder's backup precedes the restore.
