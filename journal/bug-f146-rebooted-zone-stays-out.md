# F146: a zone that reboots while another is down stays out (open)

- **Found by** the `operations` tester.
- **Symptom:** eu-c had been down for 40 s. eu-a rebooted during a restart of eu-b, a rolling restart of us, or a cut. With two intact zones, eu committed nothing.
- **Cause:** The proof needs both holders of the exclusion, which keep it only in memory (`log/raftlog/exclusion.go`).
- **Fix:** Not attempted.
- **Test:** the expected failure `F146` in `knownissues`.
