# F118: an update in doubt blocks its subject's erasure (open)

- **Found by** the `known` tester.
- **Symptom:** In a cut-off region, the erasure got 55P03 until the heal, although the pending update wrote only a shared column.
- **Cause:** The erasure reads the quarantined row.
- **Fix:** Not attempted. The row after the pending write depends on the unreachable region, so the erasure would have to commute with it, as a bounded add does. That needs a new kind of pending version in footprints, checkpoints and digests.
- **Test:** the expected failure `F118` in `knownissues`.
