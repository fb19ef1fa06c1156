# Destroying the key of an absent node

This is the protocol of `internal/server/keycustody`, for [F102](bugs/bug-f102-dead-node-keeps-plain-text.md). [The manual](../docs/security.md#encryption-of-personal-files) has its behavior.

A node, the *owner*, encrypts its personal files with one random key. Its *holders* store the key: its two *siblings* in the other zones, and three
nodes of the next region. The public log and the Raft state stay plain, so an owner that loses its key forgets no vote.

## Rules that keep data

None depends on a clock. The last column is the defect that `go run ./models/key_custody -mut` plants to show the need.

| Step | Rule | Without it |
|---|---|---|
| Deposit | The key stays on the owner's disk until every holder has it | `no-foreign-holder` |
| Fence | A sibling draws a random number, and drops the owner's messages. It does so at each start too, so a fence needs no disk | `no-fence`, `no-fence-at-start` |
| Answer | The owner raises its stored epoch, and then repeats the number. That lifts the fence | `no-epochs` |
| Verify | Each sibling sets a new fence, for the same epoch, and then takes a barrier: its log's end and the read index. Both checkpoint past both barriers, with no value missing | `reused-fence`, `unequal-epochs`, `no-own-verification`, `no-peer-verification` |
| Destroy | A sibling stores a tombstone with the epoch, and sends it on. A holder that knows a later epoch ignores it, and a deposit with a later epoch replaces it | `stale-destruction` |
| Confirm | A sibling that has started a verification, or had a tombstone, stores that epoch. It admits the owner only once another holder has reported the key at a later one ([F300](bugs/bug-f300-last-key-on-one-sibling.md)) | `no-confirmation` |
| Replace | The owner deletes its personal files for a tombstone of its own epoch, or for any tombstone if no holder has the key | `stale-tombstone` |

With three epochs and two wiped or restored disks, the model has 2,460,561 states. None has a committed value on fewer than two disks that can be decrypted,
or a lost key, apart from the first case under [What remains](#what-remains).

## Rules that make `purged_at` true

These rely on the rates of clocks, as the owner's forgetting must in any case. The seeded simulation of the package checks them on the real state machine, along
with progress, and checks the rules above with clocks that stop.

- The owner restarts its process once no holder has renewed its lease for 1/2 of the deadline. Go cannot clear a value from its heap in any other way.
- A holder destroys a key only 3/5 of the deadline after its last renewal, as far as it has stored that silence ([F1765](bugs/bug-f1765-restart-of-a-holder-delays-a-destruction.md)).
- An owner whose disk is stalled renews no lease ([F1761](bugs/bug-f1761-stalled-disk-keeps-its-key.md)).
- A foreign holder renews nothing while both siblings ask about the owner.
- A node is exempt from the purge while both siblings report tombstones at all holders, in the message that has their own purge points.
- A sibling that never had the key reports nothing, since only its lost disk may have known the next key.

## What was tried

- **The first design** stored a phase at each sibling (fenced, verified, released, destroyed), and made `purged_at` independent of clocks too. The `scrubs` tester
  broke its model twice: with a refusal that is handled late, and with a sibling on an older disk. The repair of the second needed the log's proof that the disk
  is current, which needs messages with the owner, which the fence drops. Fencing at every start removed that cycle, and three of the four phases. Its model is at `4dc235f`.
- **A new fence whenever the epoch rises.** Two siblings would have kept invalidating each other's answers. Only a verification sets one.
- **One log entry that commits the destruction.** A returning owner appends entries before it applies them, and a home can have several logs.
- **Treating the destruction as a wipe.** A wiped zone rejoins only with both others, so the return of one of two dead zones would no longer have restored the quorum.
- **Wrapping the old key under a new one on return.** It saves the snapshot, but a paused owner would make erased values readable again after `purged_at`.
- **Two-of-three shares abroad.** `recover eu,us` from one zone each would lose the key.
- **Dropping a key when its owner deposits another.** A start on an unmounted volume would have cost the real disk its key.

## What remains

- An owner that interrupts its destruction may have its key on only two holders until it reaches the others. The loss of both disks then takes the values that the
  other sibling lacks. The model exempts that case of two disk faults.
- An owner without a log replica is fenced only by its siblings. If it reached the log's nodes and no holder, even by a detour through them, they would count its later checkpoints.
- The model has one value, one foreign holder and one key, and the owner's disk is never restored.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Where a key is

| Place | Stores it |
|---|---|
| The node's memory | While some holder has answered within 1/2 of the purge deadline, or its home's log is reaching it |
| Its five *holders*: its replicas in the other two zones, and one node in each zone of the next region in `regions` | In `personal-keys` and `personal-keys.copy` in their data directories |
| Its own `personal-keys` | After a first start or an upgrade, until every holder has the key and no plain file is left |

A key is not a personal value, and the files that it decrypts never leave their home. Copy or restore a data directory only as a whole.

### A start

A node needs one holder to start. Until one answers, it gives clients 57P03, and `/healthz` and its log say:

```
this node waits for the key of its personal files: eu-b-1 does not answer, eu-c-1 does not have it, ...
```

A holder answers before it has its own key, so all nodes may start together. A running node gives its key to any holder that has lost it,
and a foreign holder that was wiped or moved also copies it from the others.

### An absence

| After | Default | Step |
|---|---|---|
| 1/5 of the deadline | 60 s | If all holders answer, both replicas read all their rows from disk. If just one finds corruption, it stops serving until the other has repaired it. The destruction waits for that |
| 3/5 of the deadline | 180 s | Both replicas stop replicating with it, and verify that they have checkpointed every value that it may have. Then all holders destroy the key, and log `destroyed the key of an absent node` |
| Its return | | It deletes its personal files, makes a new key, and takes a snapshot. It keeps its votes, so one other zone suffices |

A node that reaches only its foreign holders counts as absent. One that returns before the destruction keeps its files. Once a replica has started to verify, it
replicates with the node again only after a second holder has confirmed the key.

In a local cluster of six regions, one zone was killed, one paused and one isolated, in three regions, under
`domicile bench --rate 200 --duration 16m --erasure-rate 10`. Each of their 5,769 erasures got `purged_at` within 207 s, and a
scan of all disks with all their keys found no erased value.

### Limits

- If both replicas lose their disks while the node is down, and all three foreign holders lose theirs together, it cannot start. Start it on an empty directory, or restore a backup if it was the last zone.
- If both replicas lose their disks after the destruction, `domicile recover` gets only shared data from the node, and its personal values give XX001.
  Start the replicas on empty disks first. Past the logs' retention, the command refuses.
  If half of the cluster's disks or more are empty, they lack the cluster ID, and the node cannot start. `--accept-data-loss` then waits a minute, gives them the ID, states the loss and stops. Repeat the command.
  If that happens in every region, they continue from those nodes' rows.
- A node that returns during the destruction may have its key on only two holders, until it reaches the others. If both lose their disks then, it cannot read the values that it alone has.
- A node that failed within milliseconds of a replica's start, and lost its key, needs all five holders to start again.
- The memory of a paused process keeps the key until it resumes. A volume snapshot of a holder keeps it for good.
- The holders keep the keys of a node's earlier disks, in case one returns, until their own disks are replaced. Destroy a disk that you take out.
