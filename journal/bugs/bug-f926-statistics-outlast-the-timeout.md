# F926: `pg_stat_activity` outlasts `statement_timeout` while a node is silent

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** With one node paused, 57014 took 1 s with a timeout of 0.1 s.
- **Cause:** `Region.Ask` waits for four rounds of 250 ms, without a deadline. `pg_stat_statements`, `pg_cancel_backend` and `pg_terminate_backend` use it too.
- **Fix:** `Ask` polls the deadline and the cancellation of the call while it waits.
- **Test:** `TestAskStopsAtTheDeadline`.
