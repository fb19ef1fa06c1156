# F1145: `recover` abandons the only copy of some buckets

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** With a cluster file from before `member add`, or with the added node down, the command raised the generation and only then refused. The node with the only checkpoint of a replica set then exited at each start.
- **Cause:** The silent nodes came from the cluster file. A lost checkpoint was noticed only by an executor that asked for a snapshot, which an empty disk does only after the logs have resumed.
- **Fix:** The plan refuses a host that the file lacks. It abandons a node only if each of its replica sets has a running executor with a checkpoint, or one that can replay the whole log. After empty disks have adopted the cluster ID, the command plans again before the exclusion, and stops if that plan abandons a further node.
- **Cost:** One more plan, of at least 1.5 s. A silent node whose set has no checkpoint elsewhere must be started, on an empty disk if its data is lost.
- **Tests:** `TestPlanRefusesAClusterFileThatLacksAHost`, `TestPlanAbandonsNoOnlyCopyOfAReplicaSet` and `TestCommandPlansAgainBeforeItExcludesDisks`.
