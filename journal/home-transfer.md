# The path past log retention

## Problem

Every log kept each batch until all regions had mirrored it, so a region that was cut off or down made every
disk grow without bound, and the index in memory with it. The cut region's own log grew too.

Copying rows is the easy half. A cross-border transaction X that was in flight at the cut may be pending on
one side or on both, with local transactions queued behind it. To execute X, a region needs the other home's
rows as of X's position, which a later copy does not have. If X is pending on both sides, neither can produce
a copy above X at all.

## Options

None but the last was built, so these are arguments and not measurements.

| Option | Why not |
|---|---|
| Take a whole foreign checkpoint, and execute the own log again from the cut | Needs the whole own log and its old personal values, so it bounds one direction only |
| Merge a foreign node's checkpoint into the local one | Nodes checkpoint at different positions and rely on each other's outboxes. Needs equal numbers of nodes |
| Only the majority truncates, once its fence has closed, and it keeps X's writes | The cut side never learns of the fence, and two regions have none |
| Keep the inputs of each cross-border transaction until all its regions have checkpointed it, and exchange them | General, and what the first design said. It adds work to every cross-border commit and a second way to execute one. "No inputs retained" would have to mean "aborted", so a mistake in retention would be a wrong answer |
| **Keep the start of what a region lacks, and drop the middle** | Chosen |

## Decision

All transactions that join a cut-off region with another lie within seconds of the cut. So a log keeps an
*excerpt*, the first 10 s that the region lacks. Replaying it settles them by the ordinary commit rule, on both
sides and with or without a fence. After that the two sides share nothing, and each can copy the other's homes
as plain rows at one seal.

- **The excerpt is in the Raft snapshot.** A separate file would be lost by wiping one replica after another.
- **A gate makes the 10 s a fact.** A home log drops a fragment unless its region has replayed the other named homes
  to within 4 s. Without it, a gateway in a cluster of two regions could commit with a region that is still in its
  gap. The gate also drops a fragment of an unknown era, which would sort above hours of local commits.
- **Homes are copied in closed sets**, at one seal. Each node notes the newest executed transaction of each pair of
  homes. The set grows until it shares nothing unfinished with any other home, and the source's notes are checked
  again at the seal. So a broken assumption stops the copy, and cannot make it wrong.
- **Pages go through the region's own log**, in the section that is never mirrored. The first idea was that each node
  fetches its own buckets. But nodes exchange inputs, so all must use one seal, also after a crash in the middle, and
  that is consensus. The log has it already, and the number of nodes on either side stops mattering.
- **A node that is not ready skips a round**, and takes a replica's snapshot if that commits. Making it wait would stall
  its own home. Two zones must have checkpointed the begin command first, so there is such a replica.
- **The mirror skips by itself**, to 15 s before the log's end. Replay drops the records that the copy covers, so the copy
  need not name a batch. A mirror thereby certifies batches that it lacks. That is safe: the fence only needs its reports
  to reach whatever it has certified.
- **A stream waits for a home that its records need.** Catching up used to replay each log at its own speed, and held
  every record whose other home was further behind.
- **A backlog gets a window of 128 KiB** where it had 8 MiB, since an executor has one queue for all streams. The effect on local
  latency was not measured.

## Wrong guesses

- A page first spanned a whole home. Once the recent versions were listed by relation, such a scan silently returned only stored rows,
  and 17 of 23 seeds failed. A page now ends with its relation.
- Excerpts made a segment's first frame larger than the segment limit, so every write started a new segment with another
  copy of them. The simulation, with segments of 16 KiB, reached 32 GB in two minutes. The limit now grows with the snapshots.
- Noting pairs of homes when a record is *logged* would block the copy for good: a fragment that the gate dropped is still in the
  other home's log. Only executed transactions count.
- Closing the gate for all homes during a copy would stop the majority's own cross-border work while it copies one region.
  The returning region delays its readmission instead. That was not enough where the view never changed: in 3 of the first 20
  seeds, a region committed with a third home just after the heal, behind a new transaction of the home that it had yet to copy,
  and waited forever. The gate now closes for all homes while a *member* of the view is awaited, and for `world` while one lags.
- The simulation found that `domicile.transaction_status` called an erasure aborted which its home had executed inside the gap.
  Such a record is not cross-border, but its gateway is foreign. Its status is now reported as no longer known.
  That first applied to every earlier record too, so `domicile check` once lost the `aborted` of a transaction from a minute before the gap.

## A copy without a time limit

The source first pinned every version above the seal in memory, for at most 15 minutes. A larger home restarted forever.

| Option | Why not |
|---|---|
| Remove the timeout | The pinned versions grow with the source's writes, so the memory limit would restart the copy instead |
| Resend changed rows, as snapshots within a region do | The seal would be chosen at the end, and it never ends if the source writes faster than the link carries. Not built |
| **Read a Pebble snapshot, corrected by the rows that had changed above the seal** | Chosen. Backups work the same way |

The snapshot is opened only after a checkpoint that includes the seal. With an earlier one, a row at or below the seal could become durable and leave memory while the
corrections are collected, and be in neither. Versions are now pinned for one checkpoint. `TestSlowExportUnderWritesFinishesInBoundedMemory` copies for over
20 minutes under writes, and was refused at minute 15 before.

## A stalled mirror in a connected region

Suppose that eu's mirror of us stalls, and us stays in the view. Long after the excerpt, br commits X with us, and eu commits Y with br on top of X.
eu needs X for Y and Y for the copy, and X is in the dropped batches. eu closed its gate for br on seeing X, which is too late for a Y in flight.

The first guess was that stopping two of the mirror's nodes shows this. It does not: all mirrors of a partition share those nodes, so the gate closes
for every home. The scenario `StalledMirror` therefore also stalls one Raft group, and pauses the load so that no early X closes the gate. All four such seeds
of the first six then waited forever.

| Option | Why not |
|---|---|
| Take Y's result from another region | It means copying the region's own home, whose personal values nobody else has. Not built |
| Close the gate for all homes while any member lags | In a cut without a majority the view never changes, so regions on one side would stop committing with each other |
| **Close it for each region that does not confirm that it lags too** | Chosen. It sends nothing while no home lags by 4 s |
| The same, and the confirming region promises to refuse the home for 4 s | It would close the remaining window, but one region would hold back another after every heal (I7). Not built |

## Two regions that copy from each other

About 1 in 200 seeds of the long cut never finished. Both known cases had two regions, and a second cut just after the heal, so that `world`
had no quorum while both regions reached their gaps. The excerpts held records with `world` above its frontier, which put `world` in the closed set.

| Seed | What happened | Fix |
|---|---|---|
| 20548 on `2ae6f2d` | Both regions detached `world` within 50 ms. No source was left, and a detached home stays so until a round commits | A region detaches no home without a gap while a recent survey shows that its source would detach it too. After 20 s the lower region number proceeds |
| 30276 on `0dfe8d5` | us detached `world` while one of its own transactions waited for it. So us could not be exported, and eu needed us to finish the `world` that us asked for | The closure followed only the links of homes that had installed a record. The own home's links now also hold back a round |

Reattaching `world` after a failed round was rejected: the begin command discards its pending transactions, and pages may have replaced rows. The exclusion rested on
earlier surveys, and failed if both regions came to need `world` within one survey of each other. A round now stores a claim in two zones of its region, and then reads two
zones of its source. The first version let both regions retry after a conflict, and they refused each other forever when neither coordinator's node had a part in the
transactions with `world`. The higher region now makes no claim for 20 s. Claims are in memory, so a node answers no survey for 10 s after its start ([F1741](bugs/bug-f1741-restart-loses-claim-of-world.md)).

## An excerpt of one batch

Seed 101224 on `a6e1a35` also never finished. The first guess was the race above, but no region had detached `world`. The cut came 2.35 s after the start, and the leader
of one of eu's partitions had missed both reports of its mirror in us. Its mirrored time was still 0, so the excerpt ended 10 s after the Unix epoch and held
only batch 1. The mirror needed batch 469, skipped at once, and a transaction of us with eu stayed pending forever. Any pause of a log had the same effect without
a lost message: a cut between a restart and the next report left an excerpt that covered only the downtime.

| Option | Why not |
|---|---|
| Start the excerpt at the first batch while the mirrored time is 0 | It misses the restart. Not built |
| Report more often | It only narrows the window. Not built |
| **Count at most 1 s for each batch toward the 10 s** | Chosen. The excerpt still holds 10 s of writes, and no format changes |

## Three ways past the gate

Each has a scenario in the simulation, whose failing seeds never finished.

| Fault | Failing seeds | Fix |
|---|---|---|
| A mirror's progress reports are lost for 10 s before a cut, so it has already used up its excerpt | 2 of 3 | Each batch carries the reports that the log has. The executor derives the excerpt's end from them, and the gate stops 1 s before it |
| A third region confirms its lag, catches up, and commits with the home. The window was thought to be 500 ms, but the gate honors a confirmation for 4 s | 2 of 2 | A gate that was closed for a home reopens 4 s later, or at once if the logs show that every member can replay the fragment |
| A home is readmitted through a third region while one member's mirror of it is stalled. That member's gate kept, for 4 s, frontiers from when the home could commit with nobody | 2 of 2 | The gate discards its frontiers when the view changes |

The delay of 4 s is the promise that was rejected above. It costs nothing after a restart or a pause of the home's log, because a pause extends every excerpt.
A mirror that is catching up reports after every 2 s of the log, or its own region would wait up to 1 s for the next report.

| Option | Why not |
|---|---|
| Put the promise in each batch | It would not depend on which node confirms. It changes the batch format. Not built |
| Repair a blocked region with the write sets of its pending transactions | Other regions would have to retain and checkpoint them, and personal values that are copied between rows have no write set. Not built |

## A gap that a restart closed

`TestRegionRecoversFromACutPastRetention` timed out in 2 of 12 runs on a loaded machine. The first guess was one of the races above, but nothing had stalled. A truncation
reached the disk only with the next segment, up to 10 s later. The test killed eu once `domicile_log_gap_seconds` exceeded 2, and eu restarted with its dropped batches. It truncates
again only once every executor has reported a checkpoint. If one node started late, us and br replayed the whole log first, and the copy that the metric had announced never came.

With the kill just before a segment start, the gap was 0 at the heal in 4 of 11 runs, which all passed. With one node also paused for 3 s after its start, 3 of 3 failed.
A truncation that opens a gap now starts a segment at once, and 4 of 4 such runs passed. Reporting only the durable gap was rejected, because the three replicas start their segments at different times.

## Not done

[The last section](#limits-of-the-copy) has the limits. A copy does not resume after its source or its coordinator has changed.
Pages could name their buckets, so that each node gets only its own.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### A region past the logs' retention

After a cut or an outage, a region normally replays what it missed. Its own log has priority meanwhile: at most about 200 KiB of each
other log's backlog waits ahead of it in a node's queue. It pauses another log that runs
more than 10 s beyond a transaction whose other home is still far behind, so the backlog waits on disk and not in memory.
A log is sent at 1.5 to 32 times its own rate, and at 256 KiB/s or more. The rate rises while the node that leads the mirror has CPU time to
spare, and falls once its work queues for 3 ms or its executor lags. So a region that stays busy takes twice the cut's length to catch up,
if its nodes can replay that fast. Until then the region's cross-border transactions get 55R01.

If a log has outgrown `region_retention_mib`, the regions that lack it copy that home's rows instead. This
can happen on both sides of a cut at once, needs no operator, and works between regions with different numbers of nodes.

1. The region replays the first 10 s that it lacks of each log. That settles the transactions that were in flight at the cut.
2. It reads the rows of those homes at one position, from one zone of another region. Homes with common transactions are copied
   together. Only shared columns and references cross the border.
3. It replays their logs from that position, and is readmitted once no region awaits its own rows.

The region keeps its own rows, personal values and commits, and goes on committing to them. Statements that need a home that is
being copied get 55R01. The copy starts again if its source or the leader of the region's log restarts.

| Where | What it shows |
|---|---|
| `domicile_log_gap_seconds` | Above 0 once a log has dropped batches that some region will have to do without. A restart can shorten the gap, but does not close it |
| `domicile_awaited_homes`, `domicile_home_transfers_total` | Homes that the node waits for, and copies that it has installed |
| `domicile_home_transfer_blocked`, and an error in the log every 30 s | A pending transaction of the region's own home has prevented the copy for a minute |
| Log: `copying the rows of homes`, `installed the rows of a home`, `cannot copy their rows yet` | Progress |

### Limits of the copy

- A copy moves at most 8 pages of 4,096 rows or 1 MiB in each round trip, and one for each home and source node. It has no time limit.
  The source keeps one checkpoint on disk until the end, so its rows can take up to twice their usual space.
- The first 10 s come only from the log's own region, over a direct link. If that region is still unreachable, the returning one waits for it.
- Two regions that would each copy `world` from the other first wait for its replay. After 20 s exactly one of them proceeds, unless a transaction of its own home
  is waiting for `world`.
- If a region has committed a cross-border transaction that depends on batches that it can no longer get, it never starts the copy, and that
  transaction stays pending there. To prevent this, its log drops fragments whose other homes it has not replayed to within 4 s, so clocks that
  differ by more between regions stop their common transactions. It also drops them while such a home's log has had no progress report from the region for 9 s. And a region that is over 8 s behind `world` or a member of the view, as when its
  mirror has no quorum, commits only with regions that confirm that they are far behind that home too.
- A confirmation lasts 4 s. So a region that catches up with a home waits up to 4 s before it commits with it, while another member is still far behind.
- These rules assume that a region's executors follow its mirrors. They can fail if all of them stall while a mirror skips a gap, or if only a stalled
  node's confirmation arrives. `domicile_home_transfer_blocked` then stays at 1, and no command repairs it.
- The global log is kept whole. It retains log files of up to 64 times its own size, or 256 MiB. Once it exceeds 16 MiB, about 30,000 global writes in one cut, it retains every file that holds one of its entries.
- Bounded adds to a row that an in-doubt transaction adds to are merged once they are about 80 s old.
