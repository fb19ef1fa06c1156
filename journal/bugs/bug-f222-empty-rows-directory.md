# F222: a node with an empty `rows/` in an empty data directory never started

- **Found by** the `upgrades` tester.
- **Symptom:** Every start exited with `personal has no file CLUSTER-ID`.
- **Cause:** Reading the fingerprints opened the store, which created `personal/` after the subdirectories to stamp had been listed.
- **Fix:** Since the personal files are encrypted, the fingerprints open only the rows.
- **Test:** `TestNodeStartsOnAnEmptyDataDirectoryThatHasASubdirectory`.
- **Cost:** None.
