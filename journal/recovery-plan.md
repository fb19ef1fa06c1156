# One recovery plan for all logs

## The problem

`domicile recover` decided for each Raft group, and only in the named regions. The state depends on all logs together, so each fix
covered one scenario and the next tester found another: F374, then F396 and F397 in its fix, then F403, F404 and F405. All six exited 0, most with half
of a transfer. F375 and F343 ended in a cluster that was split or never ready. No simulation had ever called `AcceptLoss`.

Two assumptions were wrong. A mirror is not a cache: it also records what its region has read, certified and frozen. And no comparison of keys
is complete, because a write set omits what it read.

## The rule

Decide once, for all groups, before any resumes. Extend logs, and never truncate one or roll back a checkpoint. Never resume while a node
that is kept may hold a lost batch. [Recovery](../docs/recovery.md#recovering-a-region) has the steps.

- An end is *proven* if no mirror of the log can have lost a batch. With one damaged region among several, every end is: a cross-border commit needs a foreign
  mirror's certificate, and executors read only committed mirror entries.
- A record is *in doubt* if it is cross-border and above an unproven end of one of its homes, or if the global log lacks its era.
- Only a write set in a region with a damaged mirror can keep the earlier result of such a record. The check needs positions and homes, but no keys.

## Rejected options

These were rejected on paper, and none was built.

| Option | Reason |
|---|---|
| Roll back to one cut | It loses intact regions' acknowledged commits. Each node has only its newest checkpoint, and replaced personal values are zeroed |
| Copy rows from another region | `hometransfer` copies neither the region's own home nor global rows |
| Digests as the proof | Every region installs the same half transfer |
| One write-ahead log as a cut | Groups replicate independently, and executors fail over between zones, so one disk is not causally closed |
| Dependency frontiers in batches | They identify a consistent cut, but cannot restore it. They need vector clocks on reads and submissions |
| Commit from one fragment | The fragment precedes the write set in the same log, but its inputs or its abort may be lost |
| Resolve only once three zones hold the inputs | It prevents the anomaly, but disables write sets whenever a zone is down |
| Void every record of a lost era | It needs no refusal, but the homes resume in that era, so the shards would need a time bound on their hot path |
| Drop `--accept-fork` | The operator would have to restore a backup, which loses every region's commits since then |

## The simulation

`sim.RunRecovery` runs the whole production command, not only the planner, because the order of the steps is half of the design. It stalls single groups in the zones that will
survive, takes two zones from random regions, and then interrupts commands, cuts regions and restarts nodes and abandoned disks. It rebuilds the final logs from their hash chains, and asserts:

1. Without `--accept-fork`, serial execution passes, including `VerifyWriteSet`. With it, each stale write set follows a listed transaction of its home, and each
   acknowledged cross-border transaction that changed below such a write set is listed.
2. An acknowledged result changes only above a printed end or a record in doubt, and never one that an intact region acknowledged.
3. Every zone equals serial execution, whatever the flags.
4. A refused plan sends no change, and the plan lists each abandoned node.
5. One damaged region among several never needs `--accept-fork`, and is refused only for an executor that has lost batches. At first this allowed no refusal, which seed 345 showed to be wrong.

It catches six planted defects: no end in a mirror's promise, no freeze in it, no era check, no scan of intact logs, no generation check, and executors that keep what lost nodes sent.

It does not cover rebuilds, value losses, cluster IDs, retention or SQL programs. It models generations as a permanent cut, so "abandoned disks keep their files" is tested only in package `clusterid`.

## Corrections to the first design

The design came from reading the code. "Simulation" marks what a run showed, and "review" what came from reasoning while writing it.

| First design | Now | Source |
|---|---|---|
| A log's end is its longest copy | Doubt and the printed time start at the last batch that is *known to have committed*. The last zone may have led, and then ends with batches that a lost leader replaced. They are kept, but prove nothing, not even an abort | Simulation: a record acknowledged in era 10 survived in era 7 |
| Only logs and checkpoints hold lost state | A running executor also holds the lost replicas' digests, and inputs that they sent. It now drops both before the logs resume (F426) | Simulation: in 3 of 150 seeds the only surviving node exited as diverged |
| Only write sets keep an earlier result | So does a transaction that ran on inputs from a lost zone. Each checkpoint has the position of the last one, and the plan treats that like a write set | Review, after the previous row |
| A write set of a lost era needs `--accept-fork` | It is refused (F425). The lost transaction may be DDL, and nothing can tell | Real processes: a new table showed a row of the lost one, and a new column the value of the lost column |
| A mirror promises the end of its log | For a damaged log it promises the first batch of the next leader, since a checkpoint may hold a certificate for lost batches | Review |
| The homes depend on the global log | The reverse holds too: a published schema change depends on its work in the homes (F472). So one damaged region can need `--accept-fork` | A tester, on real processes |
| List the records in doubt | Also list each later cross-border record that shares a home with them and precedes a write set. It can be half applied although it lies below all its ends | Review. The disaster `LostFragment` produces it |
| Any write set above the lowest record in doubt needs the flag | Only one in a home that such a record reaches | Review |
| A mirror's promise has the newest `Views.GetFreeze` | The plan computes the views itself, from the newest executor's and the later proposals in the global log. If all regions are damaged, no executor need have reached them | Review |
| The global log cannot be padded | It is padded through the highest era that a home has entered. Its new leader opens only one era, so after two lost global writes the homes would wait for a further one | Review |
| A lost fence was not considered | If the global log's end is unproven, a record that no surviving certificate covers is in doubt. A surviving record or freeze of a lost view is refused | Review |
| Scan the logs | Also take the executors' pending records, and assume a write set in what a log has truncated | Review |
| An unreadable log needs `--accept-fork` | It is an error. The command could not list the transactions | Review |
| An intact group needs no more than its active replicas | The plan also waits for its leader. Otherwise a silent replica could still commit entries that no report shows | Review |
| A repeated command finds nothing to do | It still verifies, since the first may have been interrupted just before that step | Review |
| Delete `isGivenUp` and its term bits | They stay. They are the only guard against the disks that an earlier release abandoned | Review |

## Wrong guesses

- The defect "no freeze" passed 12 seeds three times. The stalled mirror of the global log still fetched from the voter on its own node, because the simulated network never dropped a node's messages to itself.
  Two earlier explanations, a detour and a replayed freeze request, did not make it fail.
- The first `LostFragment` stalled the third region's mirror by dropping its Raft messages. Its leader kept the fetched batches and returned them, so nothing was lost.

- Seed 259 diverged after `--accept-fork`. Empty nodes had replayed with inputs from a survivor that had lost batches, and the plan then advised replacing that survivor's rows by theirs. The first fix refused every
  node with inputs from another zone above a record in doubt. Seed 79 refuted it: clean inputs after an interrupted command then blocked the next one for good. Such a node now counts only while its region has an executor with lost batches.

That rule missed a node whose sender was gone by the time of the plan. [F501](bugs/bug-f501-inputs-from-lost-batches.md) replaced it, and the position of the last failover, by dependencies that travel with the inputs.

A later schedule of seed 6 refused after an interrupted command, and I suspected those dependencies. The cause was a spool, which was never synced: a reboot between the two commands removed
batches on which the first plan had relied. A node now syncs its spools when it reports them. A power loss of the last zone before any command still ends in that refusal.

## Costs

- The check is conservative. A write set to an unrelated row now needs `--accept-fork`, as it is indistinguishable from F374's.
- A silent region blocks every recovery, and a last zone past the retention is refused. Both ended in a split cluster before.
- A dry run takes 1.5 s, because the plan waits for the quorums to be stable. The command returns only when every node has caught up.
- A checkpoint has one more seal.
- Log format 4, for the end time in a freeze entry. A repair has two message kinds of its own, because a subscription serves only committed batches.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### What the command does

A log or mirror is *intact* if every quorum has a replica that answers and votes. Otherwise it is *damaged*, and so is its region. The
command decides once for all of them, before any resumes. Intact regions keep committing throughout.

| Step | Effect |
|---|---|
| Plan | It reads the nodes' reports and the headers of recent records, but no keys or rows. Any refusal comes here |
| Exclude | Each damaged region gets a new generation. Its silent nodes are *abandoned*: on their old disks they exit, and keep their files. The command then plans again, and stops if that plan loses more |
| Extend | Each damaged log takes back the later batches of any mirror or spool. Empty batches stand in for lost ones that a surviving node has counted, and for lost eras of the global log |
| Restore promises | Each damaged mirror stores the end of its log and the newest freeze. It reports to no fence before it has reached that end again |
| Resume | The damaged logs and mirrors elect leaders. A region without a usable checkpoint then copies the rows of another |
| Verify | It waits for `/readyz` of every node that answers, and compares their digests beyond the ends of all logs. It fails after a minute in which no node copies or replays anything |

If nothing is damaged, the command only verifies.

An abandoned node learns of the new generation from any node that has it. Two abandoned zones that start on their old disks, and reach no such node, still form a
quorum. They then answer clients from the old rows, and their commits are lost.

### Refusals

No flag overrides these. Start the missing nodes. If their disks are lost, restore a backup into a new cluster, or export the surviving rows with `domicile salvage`.

| The plan says | Reason |
|---|---|
| A region does not answer with two intact zones | It may hold later batches. If it has lost its disks too, name it in the same command |
| A node of another region may have later batches | It is silent, and has a replica of a damaged cross-region log, or its region's mirror is still behind after an earlier recovery. Naming its region abandons it |
| A replica still has a leader, or has a quorum but no leader | Its log may still change. The command waits 15 s for that to end |
| A node has executed batches that no log has | Its rows match no position of the logs. That includes a node that executed a transaction on inputs from such a node, so stop all listed nodes before you start one. If another zone or an intact region can replace them, the plan says which files to move away. A replica that is still replaying, or needs inputs that the remaining nodes have discarded, replaces nothing. If no checkpoint has those batches yet, it says to kill the node |
| No running node has a usable checkpoint | No other region can send the rows |
| A region lacks batches that a log has dropped | The lost zones had the only checkpoints with those batches |
| A log has rows that were written after a lost global transaction | That may have changed the schema, unless a surviving batch [shows otherwise](bugs/bug-f1740-lost-global-row-blocks-recovery.md). The rows would then appear in the next table or column that is created |
| A schema change may drop rows or columns whose copies are lost | The global log publishes it, as with `ADD PRIMARY KEY`, but a log with its work ends earlier. Resuming would delete the originals |
| The global log has lost a change of the view | A surviving record or mirror depends on that view, so the regions could not settle their transactions |

If a node of a region that the command does not name is still starting after a minute, as when it waits for its key, it counts as one that does not answer.
The command also refuses while nodes with different cluster IDs answer.

### After lost commits

With one damaged region among several, no other region has read a lost commit, and no cross-border transaction is in doubt. Otherwise a log and a mirror of it can lose the same batches.
A surviving transaction is then *in doubt* if it is cross-border and lies beyond that log's end, or if the global log has lost its era or may have lost its fence.
The replay aborts it or runs it again, alike in all regions, so its result may change. A transaction that a surviving seal or fence has aborted is not in doubt.

A later write set is installed without running its statements, so it keeps whatever it derived from the earlier result, such as one half of a transfer.
The plan lists each transaction to which that may apply, with its ID, homes and time, and the command then needs `--accept-fork`:

```
These transactions may remain partly applied, alike in all regions. After a recovery, check their rows and the later commits that read them:
  0007a81f3c5e90d2b644 in eu, us at 2027-01-08 04:23:02.410332 UTC: commits in us may keep its earlier result
```

Write sets do not record what they read, so any later write set of a damaged region counts, whatever its rows. So does a cross-border transaction with all its verdicts, in any home. A restored backup has no such
transactions, but loses the commits of all regions since it was taken.

The plan also lists a schema change that the global log publishes after the end of a log with its work. That can happen with one damaged region
too. Its index may then lack rows, its new column may lack values, and its constraint may not hold. After `--accept-fork`, drop what it has added and run it again, before the application uses those tables.

### Spools

A cluster of one region has no mirror of its own log. There, once a log replica has been silent for 1 s, or a node of its zone follows another replica, the next node of that zone keeps the batches that it misses in `log/*.spool`, up to `log_retention_mib` or a million batches.
They come back like those of a mirror.

### A region without a usable checkpoint

If all three replicas of some buckets have a damaged `rows/`, or lose their checkpoints after the logs were truncated, they keep their files and wait.
So does a node of the last zone that was down until its log had purged personal values that it needs.
`domicile recover --accept-data-loss` then gives every node of the region the checkpoint of one in another region, without its personal values.

- All nodes of the region must run, and so must one zone of a connected region with as many virtual nodes. Otherwise the command refuses: restore a backup, or export the surviving rows.
- If logs wait for lost disks, the command resumes them first, and then waits up to a minute for that zone to catch up.
- The region serves nothing for about 20 s plus the copy, which moves 2 MiB to each node in a round trip. Repeat the command if it is interrupted.
- Until it has a checkpoint again, other regions can read its rows, but their writes to them time out.
- Each node takes its personal values from its own `personal/` and all replicas of the region's log, and logs a `lost_value_count`. It copies those from the other zones. Values that no zone has are treated as those of batches from a mirror.
- With `disable_encryption`, a value needs the files of two zones if its row was already unreadable at the upgrade to format 4, and has changed its key since the last checkpoint. Earlier releases' checksums need the former key.
- `domicile.transaction_status` no longer knows the earlier transactions.

### Rows without a key

A node whose key was destroyed still has its shared rows. If no region can become the source of a copy, the command continues from those rows, and their personal
values give XX001. Its plan names each such node.
Likewise, a node that lacks only purged personal values replays the later commits without them, as in a cluster of one region.

- Every other region must report another number of virtual nodes, or be named in the command and lack a checkpoint in all three zones. A region that is silent or only behind counts as a possible source.
- Both replicas of the node must run, and hold no personal values.
- If a log has dropped batches that no region's rows have, the command refuses.
