# F837: a restore fails if the mirror's bucket is absent

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** `restore` and `backup list` failed with `NoSuchBucket`, although the first copy was intact.
- **Cause:** That code was not mapped to `repository.ErrAbsent`.
- **Fix:** It is `volume.ErrNoBucket`, which makes a copy absent, and no file.
- **Unchanged:** A mirror whose server does not answer still fails a restore, since it may have erasures that the first copy has lost.
- **Test:** `TestAbsentBucketOfTheMirrorIsAnAbsentCopy`.
