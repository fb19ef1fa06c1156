# A driver reported 57P01 for a commit that had succeeded

**Found by.** The `clients` tester at the end of a drain, and the `known` tester with a full disk.

**Symptom.** JDBC and psycopg 3 send `COMMIT` as Execute and Sync. They got CommandComplete and then FATAL 57P01, and threw the
error.

**Cause.** Once the server was closing, every received message was answered with 57P01, the Sync too.

**Fix.** The Sync after a commit is answered. Any other fatal error between a commit and its ReadyForQuery has the code 08006, a
lost connection, whose outcome is unknown.

**Test.** `TestShutdownAfterACommitDoesNotReportItAsUnapplied` in `pgwire`.

**Cost.** None.
