# F342: `recover eu,us` waited for a zone that could not get its key without that command

- **Found by** the `absentees` tester.
- **Symptom:** The key of eu-c was destroyed, and both regions then lost zones a and b. Every run said that eu-c-1 did not start within a minute. With a third region, or with us intact, the command worked.
- **Cause:** eu-c replaces its key only after a replica has answered. The empty disks had no quorum from which to adopt the cluster ID, and so refused its connections.
  The command gave them the ID only after it had a plan, which needed eu-c.
- **Fix:** After that timeout, `--accept-data-loss` gives them the ID. The command then states the loss and stops, because no dry run could state it. Key custody is unchanged.
- **Test:** `TestRecoverStartsAKeylessZoneWhoseHoldersLackTheClusterID`. It was also tried with two nodes in a zone, after a kill of all nodes, and past the logs' retention.
- **Cost:** A minute's wait, and one more run.
- **Not examined:** After `--accept-fork` in the last of those cases, eu could not read us either, 8 s later.
