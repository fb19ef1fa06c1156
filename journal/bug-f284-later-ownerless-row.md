# F284: a former owner's erasure destroyed an ownerless row in a later backup

- **Found by** the model of owners, once it rejected the removal of a value by a rider who never had its row.
- **Symptom:** a backup precedes the subject key. A card leaves rider 1, and its key gets a value without an owner. Erasing rider 1 destroyed that value in a later backup.
- **Cause:** the record of a former owner, and a retained index, applied to every backup.
- **Fix:** they do not apply to the backups that follow them.
- **Test:** `TestErasureSparesAnOwnerlessRowThatFollowedItsSubjectsRow`.
- **Cost:** further reads for each owned row of an erasure, while a backup may have rows without an owner. The rest is [F285](bug-f285-owner-across-declarations.md).
