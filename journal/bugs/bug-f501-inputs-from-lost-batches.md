# F501: a node keeps what it computed from lost batches

- **Found by** the review of the recovery simulation's changes. The simulated operator had been changed to follow the advice to remove a checkpoint only if that is the sole obstacle, which hid it.
- **Symptom:** With the earlier operator, seed 259 of `TestRecoveryKeepsItsPromises` gets the same advice in 12 consecutive commands. If the last zone's checkpoints are removed 8 s after the empty nodes start, the plan has no
  obstacle, and node 12 diverges after `--accept-fork`. Removing them at once passes.
- **Cause:** An empty node replays the logs with inputs from a survivor that has executed lost batches. `addExecutorObstacles` distrusts it only while such a survivor still reports those batches.
- **Fix:** Each message with inputs ends with two seals for each stream: of the sender's newest batch, and of its newest batch with a record, each raised by what it has inherited itself. A node that executes on the inputs
  inherits them, limited to the transaction's position, and checkpoints them. The plan treats an inherited record beyond an end like an executed one, and pads the log over inherited empty batches.
  This also covers a sender in the same zone or in a lost zone, which the earlier rule did not.
- **Rejected on paper:** Delaying inputs until the receiver has the sender's batches needs no plan change, but makes a transaction wait for other homes' logs (I6). Inheriting on receipt, or without the limit,
  lets unused inputs block a repeated command for good, as in seed 79.
- **The repeated advice:** A restarted node inherits the conflict again from any node that keeps it. The plan now advises no restart while a conflict of that region has no remedy, and says to stop all listed nodes first.
  The simulated operator again follows every such advice.
- **Cost:** About 20 bytes for each stream in each message. A node with inputs from a lost zone's lost records must now be replaced, where `--accept-fork` used to risk a divergence.
- **Tests:** The disaster `LostInputs` with the defect `OmitInheritedDependencies`, and `TestInheritedDependencyCountsWithoutItsSender`. Of 12 seeds, 4 diverge with the defect and none without. My first scenarios missed, because the empty nodes took snapshots instead of replaying.

The review also found three gaps in the simulation. Nothing verifies that an era was lost when the plan refuses for that reason. A refusal skips all history checks, and no minimum of completed recoveries is required.
And it resets the tokens of all clients, not only those from lost eras. From reading, a real client with such a token gets 55R01 until global writes reach its era.
