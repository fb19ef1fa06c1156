# F181: an added node whose `id` changes deletes its data

- **Found by** the `membership` tester.
- **Symptom:** After the added nodes were renumbered in the cluster file, a restart deleted the logs and checkpoints of all three zones.
- **Cause:** A node listed the assignments of the file's ID, and deleted all other directories as retired.
- **Fix:** `Directory.CheckIdentity` compares name, ID, zone and region with the known placements, at the start and before each deletion. The node exits if they differ.
- **Test:** `membership.TestMemberKeepsItsIdentity`.
