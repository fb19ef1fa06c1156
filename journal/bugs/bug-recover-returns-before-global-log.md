# `recover` could exit 0 while a replica of the global log did not vote

**Found by** reading the code.

**Cause.** The command waited only for the regional logs.

**Fix.** It also waits for the region's replicas of the cross-region logs, unless its plan has said that one awaits a silent region. It fails after a minute without a leader.

**Test.** `TestCommandSucceedsOnlyOnceAllNodesAreReadyAndAgree`.

**Cost.** The command returns later.
