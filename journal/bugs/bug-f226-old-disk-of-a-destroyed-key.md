# F226: an old disk of a destroyed key did not rejoin

- **Found by** the `keys` tester, in the fix of F102 before its merge.
- **Symptom:** With its own copy of the key it was never admitted. Without one it did not start while a foreign holder was down.
- **Cause:** Both rules looked only at the record of the newest key.
- **Fix:** A reply has the epoch of the key in question, and a sibling's tombstone makes an owner that has the key raise its epoch.
- **Test:** `TestOldDiskOfADestroyedKeyRejoins`.
