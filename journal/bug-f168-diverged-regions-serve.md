# F168: two diverged regions keep serving (open)

- **Found by** the `histories` tester.
- **Symptom:** All nodes of us got `rows/` and `personal/` from a copy of the cluster that had run separately. One write then stored 222 in eu and 111 in us. The nodes logged the divergence, and `domicile status` said healthy.
- **Cause:** A checkpoint from another history of the log is accepted. `exec/digestcheck` stops only a minority, and the status ignores divergence.
- **Fix:** Not attempted.
- **Test:** the expected failure `F168` in `knownissues`.
