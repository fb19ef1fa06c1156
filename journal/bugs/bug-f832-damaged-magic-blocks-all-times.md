# F832: damage in the first 20 bytes of the last increment blocks every time

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** `restore` and `backup list` gave only "the file is not part of a Domicile backup".
- **Cause:** A wrong magic, version or owner was not `ErrCorrupt`, although no checksum covers the first two.
- **Fix:** `archive.IsDamage` covers them all. Two increments in a row with an unknown version are those of a later release, and remain an error.
- **Test:** `TestDamageToAnyByteOfTheLastIncrementLeavesTheEarlierTimes`, `TestDamagedIncrementsLeaveOnlyTheEarlierTimes`.
