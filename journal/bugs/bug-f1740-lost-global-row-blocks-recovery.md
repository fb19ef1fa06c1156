# F1740: `recover` refuses for good after the loss of a write to a `global` table

- **Status:** Fixed from cluster version 5 on.
- **Found by** the review of the documents.
- **Symptom:** The global log lost an update of a price, and a home's log kept a later write set. The plan refused, so all regions needed a backup.
- **Cause:** Nothing that survived could show that the lost eras had no schema change ([F425](bug-f425-rows-of-a-lost-schema-change.md)).
- **Fix:** A home's batch names the last era that has changed the catalog, a sequence's counter or the list of backups. If that era survives, the plan accepts the write sets through the batch's own era. It lists them, and needs `--accept-fork`.
- **Limits:** The plan still refuses if the surviving global log ends with records that are not known to have committed, since the homes may have seen others. A checkpoint that has executed the lost write remains an obstacle of its own.
- **Cost:** Batch format 4, with one more integer in each batch of a home.
- **Test:** `TestRecoverRefusesAWriteSetOnlyAfterALostSchemaChange`.
