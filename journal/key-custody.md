# Destroying the key of an absent node: the protocol and its model

This is the design for [F102](bug-f102-dead-node-keeps-plain-text.md). **The server does not implement it.** `models/key_custody` checks it.

A node, the *owner*, encrypts `personal/` and `personal-log/` with one random key. Its *holders* store the key: its two *siblings*
in the other zones, and nodes of another region. The public log and the Raft state stay unencrypted, so an owner that
loses its key forgets no vote. It takes a snapshot, as it already does after 2/5 of the deadline.

## Rules

A sibling stores a record for the key: the key, an epoch and a phase. It syncs each change before it replies. The last column is
the planted defect (`-mut`) that shows why the rule is needed.

| Step | Rule | Without it |
|---|---|---|
| Deposit | The key stays on the owner's disk until every holder has it and no plain file is left. Nobody fences such a key. This covers a first start, an interrupted upgrade, a new disk during a cut, and a cluster of one region | `no-foreign-holder`, `local-key-fenced` |
| Admit | A sibling replicates with the owner only if it has an active record of its key at the owner's epoch | `no-fence`, `unknown-key-served` |
| Fence | A sibling may fence an epoch at any time. The timeout only decides when | |
| Verify | Once both have fenced the epoch, each commits a barrier with the other and checks that it holds every committed value | `no-peer-fence`, `no-barrier`, `no-verification` |
| Release | Once both have verified, each promises not to readmit the owner | `early-replacement` |
| Destroy | Once both have released the same epoch, every holder overwrites the key with a tombstone, even one that never had it | `no-peer-release`, `no-tombstone` |
| Return | A sibling that has not released readmits the owner at the next epoch. The other adopts that epoch from either of them, whatever its phase | `no-readmission`, `no-epochs`, `no-epoch-relay` |
| Replace | An owner that a sibling refuses as released deletes its personal files, and then makes a new key. Storing an epoch, or a deposit, voids every refusal of an earlier request | `stale-refusal` |
| Restart | A sibling uses its record only once its log replicas have [proved](../docs/logs.md#empty-old-and-corrupt-disks) that the disk is current. On an old disk it has none | `old-record` |
| Deposit again | For a holder that lost its disk, the owner connects to it, is then admitted by both siblings (or finds one without a record), and only then sends the key on that connection | `no-consent` |
| Report | `purged_at` needs every holder's tombstone. A sibling reports it in the same message as its own purge point, and not once it knows a next key | `no-foreign-confirmation`, `next-key-ignored` |

"Once both have" means a reply to a request that the sibling sent in its present phase and epoch. An unsolicited message may be from a disk that
has been wiped since.

## What is checked

| Violation | Meaning |
|---|---|
| `LOST COPY` | The protocol, and not a disk fault, leaves a committed value on fewer than two disks that can be decrypted. A zone that a fault took it from still counts |
| `LOST KEY` | After up to two wipes, no disk has a key whose destruction nobody decided |
| `FALSE PURGE` | `purged_at` is set, and all disks together yield the erased value |
| `BLOCKED PURGE` | Only the owner fails, for good and in any state, and `purged_at` is never set |
| `BLOCKED REGION` | In a cut, with one sibling down, the owner cannot commit with the other |

| Command: `go run ./models/key_custody` | States | Violations |
|---|---|---|
| `-epochs 4` | 2,205,282 | None |
| `-owners 2 -wipes 0 -epochs 3`: two zones suspect each other | 3,804,716 | None |
| `-older-disk -wipes 2 -epochs 1` | 2,916,063 | None |

CI runs smaller bounds, and requires each of the 18 planted defects to give its violation. The owner never forgets its key in the model, which is
the worst case of a paused process. So no data depends on a clock.

## Review

The `scrubs` tester broke the first version twice, by splitting steps that the model had made atomic: a refusal that is handled late, and a sibling on an older disk.
Replace and Restart are the repairs, and have had no review. Making only `verified` volatile was tried first, and failed, because an old disk also forgets its fence.

## Options that were dropped

- **One log entry that commits the destruction.** A returning owner appends entries before it applies them, and a home can have several logs. It
  could acknowledge a value under a key that is about to go. `no-fence` is that trace.
- **Wrapping the old key under a new one on return.** It saves the snapshot, but a paused owner would make erased values readable again after `purged_at`.
- **Two-of-three shares abroad.** `recover eu,us` from one zone each would lose the key. So all three zones of the other region store it whole.
- **A sibling fences one zone at a time.** The model showed that the barrier makes this rule redundant.

## What the model omits

The implementation has to settle these, and test them on real processes.

- It has one foreign holder, one log, and one node in each zone. With more nodes, "sibling" must cover every node that counts the owner's acknowledgements or checkpoints,
  and moves must hand the records over.
- A holder must serve keys before it has its own, from an unencrypted file, or a power loss everywhere deadlocks.
- "Holds every committed value" must include a scan of the slots: a zone can lack a value that its checkpoint covers (F005, F141).
- It assumes that an old disk is detected. The records must therefore be under the same mark and proofs as the log, with each change that a peer has heard of.
- A holder on an old disk has the key again, and must destroy it again. The owner's own disk is never wiped or restored, and two owners have no disk faults.
- The isolated owner's forgetting of its key and cached values, which needs a lease that counts a pause.
- An owner that fails after deleting its local key, and before any sibling has heard of that, is never fenced.
- The cipher. A slot is reused and rewritten in place, so nonces must be random and long enough for that.

## What remains overdue by design

The data is kept, and the erasure reported as overdue, while a holder is unreachable, a second zone fails before the release, or the owner still had its key on
disk. That includes a cut-off region with a dead node, and a dead zone in both regions.

One loss is inherent in the promise. If both siblings lose their disks after the release, `recover` from the owner has no personal values. Today it
has those from before its failure.
