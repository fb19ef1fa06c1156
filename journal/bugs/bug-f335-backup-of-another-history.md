# F335: an erasure spared a backup of another history

- **Found by** the `successors` tester, as a regression of [F284](bug-f284-later-ownerless-row.md)'s fix.
- **Symptom:** a cluster declares a subject key and reassigns a card. Another cluster, without that migration, then takes a backup. After the take-over, the former owner's erasure got `purged_at`, and that backup restored the card's token.
- **Cause:** `SelectBackupsAfterOwner` took a later time for proof that a backup has the reassignment. That holds only within one history.
- **Fix:** it spares only the cluster's own backups.
- **Test:** `TestErasureReachesAReassignedRowInABackupOfAnotherHistory`.
- **Cost:** F284 is open again for inherited backups.
