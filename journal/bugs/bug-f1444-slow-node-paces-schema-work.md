# F1444: one slow node set the pace of its region's schema work

- **Status:** Fixed.
- **Found by** the tester of the core.
- **Symptom:** With 150 ms of delay on a region's first node, a conversion locked its table for 58 s instead of 4 s.
- **Cause:** Another node took over only after 2 s without any progress.
- **Fix:** Package `takeover` has the rule for this and for [F1445](bug-f1445-slow-node-delays-deferred-calls.md). A node that has waited for 500 ms probes the one that it waits for, and no longer counts one that has been an outlier for 1 s.
  The age of the work alone would make every zone repeat it under an ordinary backlog.
- **Limit:** The probes are reads, so they find slow links and processors. A node that is slow only in its steps keeps its turn.
- **Cost:** Probes during a pass. The slow node does not know that it is slow, and keeps sending steps that conflict. A node that is down loses its turn after about 1 s instead of 2 s.
- **Tests:** `TestAdvancingPassIsTakenOverOnlyFromASlowNode`, `TestOnlyALastingOutlierLosesItsTurn`, `TestBacklogThatAdvancesIsNotTakenOver`.
