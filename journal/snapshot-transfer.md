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
  can detect that loss, so the checkpoint fault now respects the requirement. [The limit](../docs/recovery.md#empty-old-and-corrupt-disks) itself remains.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### When a node starts

| Its checkpoint | The node |
|---|---|
| Is recent | Replays the logs from it |
| Is missing or old, and the logs and inputs after it are retained | Replays the logs |
| Is missing or old otherwise | Takes a snapshot |
| Fails a checksum or lacks a file, at the start, in a later read or in a compaction | Keeps its rows until a replica sends a snapshot. If only personal values are damaged, it first tries to copy just those, from either replica |
| Is under a key that was destroyed | Takes a snapshot |
| Is a partly received snapshot | Takes a snapshot from the beginning |
| Has a format version that this release cannot read, or belongs to another layout | Exits with an error |
| Is from a copy of the cluster that has run separately, or has commits that `recover` gave up | Exits with `the log has forked` once the region's log has a leader, and keeps its files |

Until it has caught up, `/healthz` and `/readyz` return 503, connections and statements get 57P03, and other nodes read
from its replicas. It has caught up once it has executed, within one second, everything that two zones report as
committed in the region's logs, apart from transactions that wait for other nodes or regions in another zone too. While longer transactions keep arriving, it suffices that its backlog has stopped shrinking. It then waits up to 3 s more, until its copy of its own home
is at most 100 ms old. So a node that starts while
it cannot reach another zone serves no client, in any read mode. If its home's log has a quorum and the region's mirrors have none for 5 s, it catches up with that log alone.

A running node that was cut off past the limits above takes a snapshot without a restart. Its transactions in flight
end with 40003.

### Snapshots

The source is a replica that has caught up. It keeps serving and checkpointing. It sends its rows in chunks of
2 MiB, one for each request, and sends again the rows that later checkpoints change. The receiver ends with the
source's newest checkpoint, including its personal values, pending transactions and retained inputs. A snapshot never
leaves its region.

The receiver deletes its old checkpoint when the first rows arrive, and not before. If the source may lack personal values, the receiver keeps its own until the end, and fills those in. If that checkpoint is corrupt, the source first reads all of its own. The snapshot is recent however long
the transfer takes, so the logs still hold the batches after it. If the source refuses, restarts or is silent for 16 s, the receiver starts again with the other replica.

| Where | What it shows |
|---|---|
| Log: `installed a snapshot`, `this node has caught up` | Progress |
| `domicile_installed_snapshots_total` | Snapshots since the node started |
| `domicile_outbox_entries` | Transactions whose inputs this node retains |

### Missing personal values

After `domicile recover`, or an upgrade, a row can lack a personal value in only some zones. A node that has caught up scans its rows for such values at 10 MiB/s, and copies them
from its replicas. It asks again every second until it has a value, or both replicas have confirmed that they lack it too. It scans all rows only after an upgrade, a rebuild,
or a snapshot from a node that had not finished its own scan.

| Where | What it shows |
|---|---|
| `domicile_incomplete_personal_stores` | Above 0 until the node has finished. Wait for 0 before you replace a disk of another zone |
| Log: `copied missing personal values`, `found rows with personal values that no zone has` | The number of rows |

### Limits

- A transfer restarts if more than 2 million rows wait to be sent again, so it needs a rate above the source's rate of writes.
