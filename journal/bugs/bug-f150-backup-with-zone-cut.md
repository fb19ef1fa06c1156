# With the first zone cut off, every backup command failed

- **Found by** the `operations` tester.
- **Symptom:** 55R01, although the region committed.
- **Cause:** the command took the first node that accepted a connection.
- **Fix:** it takes the first that gets a read index.
- **Test:** `TestBackupCommandsSkipAZoneThatIsCutOff`.
- **Cost:** a few seconds for each node that is cut off.
