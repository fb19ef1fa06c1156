# F110: `status` omitted a rebuilt dead node that blocked every purge

**Found by** the `known` tester, from a limit in the manual.

**Symptom.** `status` said healthy while `pending_nodes` named the node.

**Cause.** It listed only the hosts of virtual nodes.

**Fix.** Each member that has not reported its old files deleted is a problem.

**Test.** `TestMonitoringShowsEverythingThatHoldsBackThePurge`.

**Cost.** `status` exits 1 until that node has returned or is removed with `--disk-destroyed`.
