# F184: a resumed import stored a committed chunk twice

- **Found by** the `applications` tester.
- **Symptom:** The home of a committed chunk's first row was corrected, and the resumed import sent the chunk again and exited 0.
- **Cause:** The fix of F126 took every ledger entry outside the file's homes for that of another region's file.
- **Fix:** Each entry also has a file ID, the hash of the file at its first run. A resume adopts the ID of its matching entries, and ignores only entries with another ID.
- **Test:** `TestImportIsExactWhenItsFileOrTableChanges`, also with entries of version 1.
- **Cost:** The ledger has version 2. Two regions' files of one name, both begun by an earlier release, are refused as they were there.
