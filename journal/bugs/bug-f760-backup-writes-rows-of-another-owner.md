# F760: a backup could write outdated rows of a moved bucket

- **Found by** reading the export while it was made concurrent. Only builds with the bucket map had it, and no release.
- **Symptom:** None was observed. A restore could have returned an older version of a row, or a deleted row.
- **Cause:** The scan of an export skips the rows of other owners. The pass that writes rows whose values a checkpoint has replaced did not, and the deletion of a moved bucket replaces all of its values.
  Those rows came from the node's snapshot, without the changes up to the backup's position.
- **Fix:** That pass skips them too.
- **Test:** `TestExportWritesNoReplacedRowOfAnotherOwner`.
