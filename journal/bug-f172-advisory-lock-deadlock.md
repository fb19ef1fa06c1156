# F172: advisory locks deadlock until the timeout (open)

- **Found by** the `histories` tester.
- **Symptom:** Two sessions took two locks in opposite orders, and both got 57014. PostgreSQL gives one of them 40P01.
- **Cause:** `frontend/advisorylock` detects no deadlock.
- **Fix:** Not attempted.
- **Test:** the expected failure `F172` in `knownissues`.
