# F159: one region's wrong clocks stop other regions' blocks (open)

- **Found by** the `histories` tester.
- **Symptom:** With two zones of br 1 h ahead, `BEGIN; UPDATE` of a local row in eu got 57014, also after the correction. Wrong clocks in the region that leads `world` stopped its writes too.
- **Cause:** An interactive snapshot is the highest seal of all homes (`gateway/interactive.go`), and `world` is sealed by the clock of its leader's region.
- **Fix:** Not attempted.
- **Test:** the expected failure `F159` in `knownissues`.
