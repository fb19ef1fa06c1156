# F352: a successor's deletion does not apply to a later backup of the earlier cluster (open)

- **Found by** the comparison that tested the attempt at [F339](bug-f339-holder-deleted-before-take-over.md).
- **Symptom:** a restored cluster deletes a subject and reuses its key. The earlier cluster then takes `tuesday`. After the take-over and the deletion of the restored backup, `domicile.erase` of the new holder destroys the former one's values in `tuesday`.
- **Cause:** the take-over finds a live row, and takes it for the restored holder. The deletion's row applies only to backups that started before it, and `tuesday` started later, in another history.
- **Not attempted:** the take-over could read the history of every restored key, and mark those that were released. That adds two scans for each subject of each adopted backup.
- **Test:** the expected failure `eraseKeyReplacedBeforeAdoptedBackup`.
