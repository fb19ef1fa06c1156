# F118: an update in doubt blocks its subject's erasure (open)

- **Found by** the `known` tester.
- **Symptom:** In a cut-off region, the erasure got 55P03 until the heal, although the pending update wrote only a shared column.
- **Cause:** The erasure reads the quarantined row.
- **Fix:** Not attempted. The row after the pending write depends on the unreachable region, so the erasure would have to commute with it, as a bounded add does. That needs a new kind of pending version in footprints, checkpoints and digests. The footprint also does not say that the update leaves the personal columns and owner links alone, and the acknowledgement and the ledgers need the erasure's executed row.
- **Test:** the expected failure `F118` in `knownissues`.
