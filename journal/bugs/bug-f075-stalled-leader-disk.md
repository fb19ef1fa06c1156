# F075: a stalled disk on a log's leader stopped its region

**Found by** the `storage` tester.

**Symptom.** With the leader's file system frozen, every write in every zone got 55R01 once 128 MiB waited for that disk.

**Cause.** The leader stopped proposing but kept sending heartbeats, and the handover measured only round trips.

**Fix.** Each replica times the running write. After 1 s, plus 40 ms for each MiB, it neither campaigns nor offers itself as a successor. One second later a leader
hands over, if a majority of the voters offers to lead. That condition keeps a stall of all disks from causing elections that none could finish.
The rule is in `raftlog`, so it covers mirrors, the global log and `world`.

**Tests.** `TestLeaderWithStalledDiskHandsOver`, `TestStalledQuorumOfDisksCausesNoElection`, and the simulation's `TestStalledDiskStopsNoRegion`.

**Cost.** One election for each group whose leader alone takes over 2 s for a sync.
