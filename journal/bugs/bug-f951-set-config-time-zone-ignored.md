# F951: `set_config` of the time zone does not apply to the rest of its request

- **Status:** Fixed.
- **Found by** the tester of clients.
- **Symptom:** After `set_config('TimeZone', ...)` in the same pipeline, query string or routine, a local time was stored as UTC.
- **Cause:** Queued calls decode their parameters, bind their literals and format their results in one zone, and a statement kept the zone that it started with.
- **Fix:** A statement that names `set_config` and `TimeZone` or `IntervalStyle` runs alone: the pipeline is drained before and after it. If it comes first and uses no definition, the rest is still sent whole. From cluster version 5 on, the call also changes the zone of its running statement, through the memo.
- **Cost:** After other statements it makes the transaction interactive. A change inside a routine, or by a computed name, is not known before the request runs. So it gets 0A000 if the request has other statements, whose parameters are already decoded.
- **`statement_timeout`:** After a `set_config` of it, each later statement of the request has the new value. A longer one also extends the request's timeout, as with `SET`.
- **Test:** `TestRequestTimeouts`, `TestSetConfigAppliesAtOnce`, `TestSetConfigChangesItsStatementFromClusterVersion5`.
