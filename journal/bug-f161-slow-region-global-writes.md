# F161: one slow region makes global writes time out (open)

- **Found by** the `histories` tester.
- **Symptom:** With br delayed by 3 s each way, global writes in eu got 40003. They commit if br is cut off instead.
- **Cause:** An era starts 2.5 round trips to the slowest region ahead (`exec/executor/delay.go`).
- **Fix:** Not attempted.
- **Test:** the expected failure `F161` in `knownissues`.
