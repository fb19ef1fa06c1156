# F1033: smaller false or missing reports of the status and the console

- **Status:** Fixed, except that a spare still answers `/` and `/status` with 503. It has no virtual node with which to ask the others, and the manual now says so.
- **Found by** the tester of the console.
- **Symptom:** Seven.
  - With two zones down, a cluster of one region does not say that it has lost its quorum.
  - A spare answers `/` and `/status` with 503, and a dead spare leaves the page healthy.
  - With only the link between two regions cut, one calls the other "down, or cut off", and shows its log as current.
  - The limit of 16 statements can drop a slow one that runs rarely.
  - "Max" covers the node's uptime, not the interval in its heading.
  - Selected text freezes the list of problems, but not the badge.
  - A changed region in the address does not change the filter.
- **Cause:** `describeReachability` knew only which nodes had answered, and spares were never asked. The page cut its list by time alone, and handled neither a change of the address nor a selection that outlasted its summary.
- **Fix:** A single region that reaches no other zone is said to lack a quorum, unless the other two zones reach each other. A silent region whose log is current is not called down. A silent spare is a warning. The page keeps the four slowest statements, labels the maximum, ends a selection when the summary changes, and follows the address.
- **Test:** `TestOnlyRegionWithTwoSilentZonesMayLackAQuorum`, `TestSilentRegionWithACurrentLogIsNotCalledDown`, `TestAllRegionsListARareSlowStatement`, `TestSelectedProblemDoesNotOutlastTheRecovery`, `TestTablesOfRequestsNameTheNodesThatTheyLack`, `TestGrowthGivesNoFalseAlarmAndKeepsOpenSnapshots`. The expected failure `F1033` shows what remains.
