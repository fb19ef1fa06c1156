# Snapshot transfer

## Problem

A node with a missing, corrupt or old checkpoint exited, and a node that was down held back log truncation forever.

## Options

- **Pin a Pebble snapshot.** The result is as old as the transfer is long, so the logs and every peer's outbox must
  retain that much, and the outbox is in memory. A pinned snapshot also keeps erased values on disk. Not built.
- **Scan the live store and resend what changes.** The source notes the keys behind its cursor that each checkpoint
  writes, and finishes with the state of the checkpoint at which nothing is left. It needs only `Get` and `Scan`, so the
  simulation runs the same code on its in-memory store. This is the choice. Chunks are read on the goroutine that writes
  checkpoints, which makes each one consistent without a lock.

The receiver writes in place, and not to a staging directory. That needs no second copy of the data, and removes erased
values at the first chunk. It deletes nothing until a source that has caught up has answered.

Checkpoints name nodes by their index in the zone, so a replica's checkpoint is valid without translation.

## Measurements

`go test -bench Transfer -benchtime 1x ./internal/storage/snapshot` copies a million rows of about 100 bytes with both sides on one goroutine.
Three runs on an overloaded 32-core EPYC VM gave 133,000 to 170,000 rows a second. It was not profiled. Sending table files would be the next thing to try.

## Failures

- The test that removes or corrupts each file in turn found a defect in the personal store. It accepted being one
  checkpoint ahead of the rows, as after a crash between the two commits, even if that checkpoint had finished and removed
  values that the older rows refer to. It now records the finished number too.
- Pebble reports a failed manifest write only through `Logger.Fatalf`, which was a panic. It now becomes the error of the
  operation in progress, so a full disk ends the node with a message.
- One seed of 300 returned a read index below an acknowledged write. The new checkpoint fault had restarted a node inside the
  fault that restores old log files, which requires that no other fault overlaps. The group's only recent commit then came
  40 ms before the restore, too late for a witness to learn of it, and the one peer that knew was down. No reachable node
  can detect that loss, so the checkpoint fault now respects the requirement. [The limit](../docs/logs.md#empty-old-and-corrupt-disks) itself remains.
