# F302: after `recover`, the keys of running nodes could never be destroyed

- **Found** by reading the fix of F233, and reproduced on real processes.
- **Symptom:** After `recover eu,us` from one zone each, us-c was killed, and an erasure got no `purged_at`. Holders had marked the present keys of most nodes as retained.
- **Cause:** A holder guessed which disks the recovery had given up: those whose key was not current, or arrived later. But a wiped holder often gets the last zone's key
  after the command, and a wiped owner's new key is not current at first.
- **Fix:** The command passes the key IDs of the nodes that take part. A holder retains exactly the other keys of the recovered regions.
  Clearing a mark when its owner catches up was rejected: a given-up pair of zones also follows a log, and losing a key is worse than a late purge.
- **Tests:** `TestRecoveryRetainsNoKeyOfAParticipantOrOfAnotherRegion` and `TestKeyOfARecoveredZoneIsDestroyedInALaterAbsence`.
- **Cost:** The request and the key file hold one ID for each virtual node, so the limit of a request's body rose from 4 KiB to 8 MiB.
