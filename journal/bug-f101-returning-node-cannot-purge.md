# F101: a node that returns while two replicas are down keeps erased values (open)

- **Found by** the `known` tester.
- **Symptom:** The log had a quorum and reads succeeded, but the returned node kept the values and refused clients.
- **Cause:** `log/logserver/purge.go` keeps its personal sections until the missing nodes run. Not traced further.
- **Fix:** Not attempted.
- **Test:** the expected failure `F101` in `knownissues`.
