# The manual repaired a personal unique index in an impossible order

- **Found by** the `drills` and `runbooks` testers, following "Recovering a region".
- **Symptom:** after `recover` from a zone whose key was destroyed, every overwrite of a personal unique column with a value got XX001. The manual and the error's hint said to overwrite first, and to drop the index afterwards.
- **Cause:** the index had lost its secret, which each new value needs for its hash. Setting the column to NULL in all rows does not replace the secret.
- **Fix:** both say to drop the index, overwrite or erase the values, and create it again. No release has this error, so no logged transaction depends on its hint.
- **Test:** `TestHintOfLostIndexKeyRepairsTheIndex` follows the hint, and checks uniqueness afterwards.
