# F344: `recover eu,us` refused a rebuild if a zone of its source was given up

- **Found by** the `survivors` tester, in the fixes of F301 and F341.
- **Symptom:** eu needed a rebuild, both regions lost two zones, and us-a could not start. Every run refused, and both regions stayed down.
- **Cause:** A rebuild needs all nodes of its own region, but the plan counted the silent nodes of every recovered region.
- **Fix:** It counts only those of the region to rebuild. One of those still stops the whole command, until it starts on an empty disk.
- **Test:** `TestRecoverRebuildsFromARegionWithASilentZone`.
