# F374: `recover` of two regions keeps half of a lost transaction

- **Found** by the tester of disasters. bd2cc5f has it too.
- **Symptom:** eu and us each lost two zones. The log of eu ended before a transfer to us, and that of us after a later update of the credited row. The command exited 0, and the balances added up to 250 instead of 200.
- **Cause:** The update's write set has the whole row. The replay aborts the transfer, and then installs that row. The plan compares a log with mirrors and executors, but not with what other logs have read.
- **Open:** No fix was attempted, for lack of time. The logs would have to be cut at a common position, which gives up further commits and has no mechanism yet.
  A refusal cannot be precise with today's reports, since the ends of any two logs differ. The plan now states the risk.
- **Test:** the expected failure `recoverWriteThatDependsOnLostTransfer`.
