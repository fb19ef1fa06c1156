# F100: an isolated node of a zone with several nodes keeps erased values (open)

- **Found by** the `known` tester.
- **Symptom:** After three purge deadlines, the running node with the log replica stored 20 of 20 erased values.
- **Cause:** `exec/purge/scrub.go` skips a record unless the node owns all of its buckets.
- **Fix:** Not attempted.
- **Test:** the expected failure `F100` in `knownissues`.
