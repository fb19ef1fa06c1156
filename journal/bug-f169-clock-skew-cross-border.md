# F169: clock skew stops cross-border writes (open)

- **Found by** the `histories` tester.
- **Symptom:** With two zones of br 6 s ahead, writes between eu and br got 40003, and `domicile status` exited 0.
- **Cause:** `log/sequencer/gate.go` drops a fragment whose other homes seem over 4 s behind.
- **Fix:** Not attempted.
- **Test:** the expected failure `F169` in `knownissues`.
