# F352: a successor's deletion did not apply to a later backup of the earlier cluster

- **Found by** the comparison that tested the attempt at [F339](bug-f339-holder-deleted-before-take-over.md).
- **Symptom:** a restored cluster deletes a subject and reuses its key. The earlier cluster then takes `tuesday`. After the take-over and the deletion of the restored backup, `domicile.erase` of the new holder destroyed the former one's values in `tuesday`.
- **Cause:** the deletion's row applied only to backups that started before it, and `tuesday` started later, in another history.
- **Fix:** erasures and the sweep order an adopted backup at the time of the restored one (`FindHistoryTime`). The mark that `'former'` leaves no longer covers the successor's own backups before `tuesday`.
- **Failed attempt:** that order alone made 4 of 2,408 histories worse, because it accepted a `'former'` that the start times had refused. Those refusals stay.
- **Test:** `TestDeletionAppliesToALaterBackupOfTheEarlierCluster`. Real clusters ran 7,224 random histories of a key, each with two rounds of erasures, with and without the fixes of F352, F339 and F340. The values wrongly kept or removed fell from 3,845 to 1,600, summed over both rounds, and none was new.
- **Later comparison:** the `takeovers` tester ran the same random histories on `2974ea8e` and on a build before this group of take-over fixes. With only ancestors restored (33 seeds), the wrong keys fell from 843 to 25, and 8 were worse; the 6 of those that were read are [F395](bug-f395-current-holder-before-take-over.md). With any branch restored, or data of `bd2cc5f` (13 seeds), they fell from 557 to 154, and 40 were worse. Some of those are [F394](bug-f394-restored-holder-in-adopted-branch.md); not all were reduced to a cause. In one, a plain erasure destroys another holder's values, where the earlier build asked and was also wrong.
- **Cost:** a key that is deleted before a drop or `TRUNCATE` needs an answer while an adopted backup exists, as it does while the restored one exists.
- **Wrong with and without the fix:** [F388](bug-f388-several-adopted-holders.md) and [F389](bug-f389-key-reused-in-older-drill.md). The other remaining histories were not classified.
