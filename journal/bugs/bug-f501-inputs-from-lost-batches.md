# F501: a node keeps what it computed from lost batches

- **Found by** the review of the recovery simulation's changes. The simulated operator had been changed to follow the advice to remove a checkpoint only if that is the sole obstacle, which hid it.
- **Symptom:** With the earlier operator, seed 259 of `TestRecoveryKeepsItsPromises` gets the same advice in 12 consecutive commands. If the last zone's checkpoints are removed 8 s after the empty nodes start, the plan has no
  obstacle, and node 12 diverges after `--accept-fork`. Removing them at once passes.
- **Cause:** An empty node replays the logs with inputs from a survivor that has executed lost batches. `addExecutorObstacles` distrusts it only while such a survivor still reports those batches.
- **Why it is open:** No fix was tried. Distrusting every node with a late failover would probably repeat the advice forever. Inputs need their sender's progress, so that the receiver can report what it depends on.
- **Reproduction:** Before the first command in `disaster_recovery.go`, run for 8 s, and then crash each node of the last zones, empty its `storage`, and start it. Use `-first-seed 259 -disaster-seeds 1`.

The review also found three gaps in the simulation. Nothing verifies that an era was lost when the plan refuses for that reason. A refusal skips all history checks, and no minimum of completed recoveries is required.
And it resets the tokens of all clients, not only those from lost eras. From reading, a real client with such a token gets 55R01 until global writes reach its era.
