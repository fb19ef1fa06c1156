# A table that was dropped during a long cut crashed a returning node

- **Found by** the `storage` tester.
- **Symptom:** the node exited with `batch has a duplicate key`.
- **Cause:** a copy between regions queues all dropped relations again. One whose deletion had not ended then had two spans, and a checkpoint deleted its keys twice.
- **Fix:** the new span replaces the remainder of the old one.
- **Test:** `TestRelationThatIsQueuedAgainIsDeletedOnce`.
- **Cost:** none.
