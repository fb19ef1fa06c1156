# F120: with two replicas down, some erasures commit but get 40003 (open)

- **Found by** the `known` tester.
- **Symptom:** With two nodes a zone, and two replicas of some rows down, 2 or 3 of 10 new erasures got 40003 at their timeout.
- **Cause:** Only the responder and its replica in the next zone report an outcome (`exec/shard/outcome.go`).
- **Fix:** Not attempted.
- **Test:** the expected failure `F120` in `knownissues`.
