# F227: one cut link between two zones stopped `purged_at`

- **Found by** the `ledgers` tester.
- **Symptom:** The values had left all files, but `pending_nodes` named a zone until the heal.
- **Cause:** Purge reports took no detour. Nor did Raft's messages, so a follower that was cut from its leader never reached the erasure, and could not report it as purged.
- **Fix:** Both take the detour inside a region, as do the scrub's queries. Reporting beyond the replica's tail was rejected, because the replica may still receive those sections.
- **Test:** `TestPurgeIsConfirmedAcrossACutLinkBetweenZones`.
- **Cost:** During such a cut, the third zone relays the logs of the other two.
