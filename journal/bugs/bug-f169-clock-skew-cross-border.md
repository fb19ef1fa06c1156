# F169: clock skew stops cross-border writes (partly fixed)

- **Found by** the `histories` tester.
- **Symptom:** With two zones of br 6 s ahead, writes between eu and br got 40003, and `domicile status` exited 0.
- **Cause:** `log/sequencer/gate.go` drops a fragment whose other homes seem over 4 s behind.
- **Fix:** A majority of the regions overrides the wrong clocks, also with one link cut or after a pause ([F159](bug-f159-region-clock-ahead.md)). Failing that, gateways refuse common writes
  from 3.5 s of skew with a 55R01 that names both homes, and `status` and `/readyz` report the same (`gateway/clock_skew.go`).
- **Open:** With two regions, or while a third is unreachable, nothing tells which clock is right. A log that has moved ahead stays there, and that may be `world` or the global log.
  A wider gate would not help: a commit would still wait for the whole skew.
- **Tests:** `TestLogThatIsAheadStopsOnlyCommonWritesAndIsReported`, and the expected failure `F169` in `knownissues`.
