# A take-over misses an erased row whose key has changed

- **Found by** reading, while fixing F450.
- **Symptom:** the successor keeps the values of a card that the earlier cluster has erased by its own key.
- **Cause:** a repetition looks only under the erased key. If the earlier cluster changed the key, the erasure names the earlier ID, but as a key element that no code turns back into a SQL value. If the successor changed it, nothing leads from the old key to the new one.
- **Further paths (F461):** `'former'` and the re-encryption for a later subject key did not follow a changed key either.
- **Fix:** once the cluster has had a backup or a restore, the change gets 0A000. That breaks a documented statement, but following the key needed a special case in each of five paths.
- **Test:** `TestCardKeepsItsKeyOnceTheClusterHasHadABackup`.
