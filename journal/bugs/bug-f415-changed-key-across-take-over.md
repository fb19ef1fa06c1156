# A take-over misses an erased row whose key has changed

- **Found by** reading, while fixing F450.
- **Symptom:** the successor keeps the values of a card that the earlier cluster has erased by its own key.
- **Cause:** a repetition looks only under the erased key. If the earlier cluster changed the key, the erasure names the earlier ID, but as a key element that no code turns back into a SQL value. If the successor changed it, nothing leads from the old key to the new one.
- **Open.** It needs that decoding, and a forward reference in the old key's holder row.
- **Further paths (reported as F461):** `'former'` and the re-encryption for a later subject key do not follow a changed key either. Refusing the change with 0A000 would close all of them, but the released manual allows it.
- **Test:** `takeOverAfterErasureOfChangedKey` in `internal/test/knownissues`.
