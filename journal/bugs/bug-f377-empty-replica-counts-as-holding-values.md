# F377: `recover` took an empty replica for one with personal values

- **Found** in the review of F343's fix, when `TestRecoverContinuesFromKeylessZonesInAllRegions` failed.
- **Symptom:** The plan did not continue from the keyless rows of eu-c-2, and deferred a rebuild from us. With the same timing in us, no region could have become the source.
- **Cause:** Any slot file counted as personal values that a snapshot would replace. But a replica on an empty disk can checkpoint before it finds that it needs a snapshot, and that writes a slot file for the executor's state.
- **Fix:** The slot files of an intact store count only once a row has had values in it.
- **Test:** `TestPersonalStateAloneIsNoSalvageableValue`.
- **Cost:** None.
