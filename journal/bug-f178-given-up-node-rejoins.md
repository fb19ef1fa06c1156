# F178: a given-up node that returns late deletes the only copy of acknowledged values (open)

- **Found by** the `recovery` tester.
- **Symptom:** `recover` continued without eu-a, which later started on its old disk, after `log_retention_s`. It reported no fork and rejoined, and the value that only it had was then in no file.
- **Cause:** `log/raftlog/fork.go` skips an index above the local commit. Once the leader has truncated beyond it, its snapshot is accepted unchecked.
- **Fix:** Not attempted. It needs the point of recovery in Raft snapshots, which are a stored format.
- **Test:** the expected failure `F178` in `knownissues`.
