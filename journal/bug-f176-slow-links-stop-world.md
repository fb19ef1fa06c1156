# F176: at round trips of 1.4 s, writes to `world` get 55R01 (open)

- **Found by** the `histories` tester.
- **Symptom:** Writes between eu and us still committed.
- **Cause:** Probably `maxWorldLag` in `gateway/health.go`.
- **Fix:** Not attempted.
- **Test:** the expected failure `F176` in `knownissues`.
