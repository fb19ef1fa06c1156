# F223: `status` was healthy while the volume of `rows/` was almost full

- **Found by** the `upgrades` tester.
- **Symptom:** With 2% free on a mounted subdirectory, `status` exited 0.
- **Cause:** Only the file system of the data directory was measured.
- **Fix:** The status and the metric describe the file system with the lowest free share, among those of the data directory and its logs and rows.
- **Test:** `TestDiskSpaceIsThatOfTheFullestVolume`.
- **Cost:** One `statfs` for each subdirectory in each report.
