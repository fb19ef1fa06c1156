# F834: after a region has lagged, a restore reuses the keys in the other regions' archives

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** The successor drew the key 3 in `eu`, whose archive had 20,002.
- **Cause:** The coordinator and the nodes both took the lowest end of all chains for the end of the backup.
- **Fix:** Every continuous backup of the lineage goes to the nodes. Each reads its region's chain to that chain's own end (`sequence_bounds.go`).
- **Cost:** Nearly every restore of a continuous backup reads its changes twice more. Of the first part, it reads only the segments that may have counters.
- **Test:** `TestRestoreSkipsTheValuesBeyondTheEndOfALaggingHome`.
