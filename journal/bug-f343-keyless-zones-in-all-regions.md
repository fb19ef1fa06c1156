# F343: `recover` refuses if the last zone of every region has lost its key

- **Found** while reproducing F342. It is open.
- **Symptom:** The keys of eu-c and us-c were destroyed, and both regions lost zones a and b. The command resumes the logs, and then says that no node has a usable checkpoint.
- **Cause:** Each region needs the other as the source of its rebuild. The plan continues from a node's own rows without their values only if the log forks.
- **Fix:** None was attempted. `tryAddValueLoss` could also apply if no region can become a source.
