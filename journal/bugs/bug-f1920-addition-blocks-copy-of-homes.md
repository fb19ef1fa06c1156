# F1920: `member add` in a region that must copy other homes blocks that copy

- **Status:** Fixed, unless both the region and each possible source have such an addition.
- **Found by** the tester of the core.
- **Symptom:** A region returned from a cut past the retention, and got a node before its copy had begun. The addition and the copy never ended, and cross-border writes got 55R01.
- **Cause:** The added replica set gets its first checkpoint only after the copy, and answers no survey until then. The copy needed every node of two zones.
- **Fix:** After 15 s, the coordinator omits a node of its region that has never answered, and that has no bucket before or after the current move. That node starts from a checkpoint that follows the copy.
- **Not changed:** A source zone still needs all its nodes, since one without buckets may hold a part of the zone's digest.
- **Test:** `TestCopyAwaitsNoAddedSetWithoutBuckets`.
