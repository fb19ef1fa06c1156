# Rejoining a log with an empty or old disk

## Problem

Raft assumes that a replica never forgets a vote or an acknowledged entry. A wiped replica could vote
for a peer that lacked committed entries, stopped with `ErrCorrupt` at the first heartbeat, and could
make a leader panic. A restored disk is worse, because nothing on it shows that it is old.

## Options

| Option | Why not |
|---|---|
| A new Raft ID, added as a learner and promoted (the first design) | Needs membership changes in every group, IDs that differ from node IDs, and membership in snapshots. It is safe because a quorum learns to ignore the old identity. A new term does the same with what Raft already has |
| Treat every start as a loss | Needs both other zones at each restart, so a region that lost two zones could not resume with one |
| Boot and write counters that peers remember | A replica that starts twice on the old disk, before a peer answers, counts past the evidence |
| Take the peers' highest term and longest log as lower bounds | With five or more voters, a candidate that did not reply may still count the lost vote. The leader also keeps its `Match` for the replica, which etcd Raft never lowers within a term |
| **Record promises, and fence by term** | Chosen |

## Detection

This section describes the first design, whose timeouts the [proofs](#voting-only-on-proof) have replaced.

A *promise* is a replica's newest synced term, vote and acknowledged entry. It travels on every Raft
message, and every 200 ms to one node in each other region. Receivers save it with their next write, at
most every 200 ms. Within a term a replica never changes its vote or an acknowledged entry, so a log that
does not cover one of its own promises has lost data. That needs no boot number, catches a disk from
the same boot, and has no false positives. A starting replica changes nothing until it has asked.

If all nodes crash, the last 200 ms of records are lost. A replica therefore also votes only for a log
as long as its peers' at its start, for four election timeouts. This covers a corrupt last write too,
which looks like a torn one. The limit exists because that peer may fail next.

A new group starts in two steps: every voter stores term 1 after seeing that all are at most there, and
takes part only after seeing that all have stored it. So an empty disk beside a peer above term 1 was
wiped. A quorum of empty disks would not do: one wiped voter and one that never started are a quorum.

What remains undetectable is an old disk whose later promises no reachable node knows. That state equals
an ordinary restart, from which a region must resume. The first design has the same limit.

A replica used to finish verifying as soon as both peers had replied. If all three disks were old, they
elected a leader within milliseconds, and its higher term covered every promise that the witnesses then
reported. It now waits for one witness too, up to the same second.

A fork that does happen must be loud. Raft does not compare entries below its commit index, so the replica
with the lost commits acknowledged the other branch, or rejected it forever without a word. It now stops.

That check then exposed a fork in simulation seed 8372 that had been silent. An idle mirror made its
only later promise just before the crash, so no witness had it, although the busy logs on the same disk were
recognized as old. Evidence in one log now makes every log of the node rejoin, and a node that was idle reports
a new promise at once.

## Why a rejoin is safe

Let B have lost data, in a group of n voters with quorum q. B first marks that on its disk.

1. A term T has a candidate only after a quorum has synced term T-1. Stock pre-vote does not give this,
   so `admitMessage` adds two rules: a voter adopts T-1 before granting a pre-vote for T, and a delayed
   grant for the current term is dropped (`stepCandidate` would count it for the next).
2. B collects the terms of n-q+1 intact peers. They include a member of every quorum besides B, so with M
   their highest term, B has voted or acknowledged in no term above M+1.
3. B moves to F = M+2 and never acts below it. So nothing that B does now conflicts with what it forgot,
   and its delayed old messages are what a replica that forgot nothing might have sent.
4. B does not vote, so a leader of a term from F on is elected by a quorum without B. That quorum meets
   every commit quorum in a voter other than B, so the leader has every committed entry.
5. Once B has synced an entry of such a term, log matching gives it all those entries. It votes again.

B's reply to the next heartbeat carries F and deposes the leader (`Step`, the case of a lower term), and
`reset` clears `Match`. The deposed leader campaigns at once. Old promises lie below F and are void.

The price is one election for each group at each loss, and that a rejoin needs both other zones. A
learner would need them too, to commit its addition.

## Voting only on proof

Detection looks for evidence, and the first design took a second without any as proof of a current disk. A fault test lost an
acknowledged commit with one old disk, whenever the only peer that knew better was down and the witnesses were cut off, slow,
down or less than 400 ms behind. Trailing ended by a timeout too, and so did the survey of placements.

| Option | Result |
|---|---|
| Always wait for all peers | Safe, but no process could restart while a zone is down |
| Make witnesses mandatory | They lag by a report, and a cut-off region could not restart a node |
| A mark of each group's promise | A higher term covers any promise, so a disk from an abandoned branch could pass |
| **A mark of the write-ahead log's end, under a random history ID that is also on the disk** | Chosen. One write to tmpfs for each Job. The ID changes at every start without a match, so an old disk cannot count past the mark, and the mark of an earlier cluster means nothing |

The mark's name has the node's name and peer address, and not its data directory, because pointing a node at a copy is one way to get an old disk.
It is in `/dev/shm` and not in systemd's runtime directory, because a start from a shell would leave the latter stale.

Without a mark there are two proofs.

1. All peers have replied, with highest term M and highest last entry L. A candidate syncs its term before it asks for votes, so the replica has voted for no peer above M.
   Each entry that it has helped, or may still help, to commit is on a peer, so L covers it. The replica moves to M, and votes only above M and for logs from L on.
   The peers need no proof of their own, so a whole cluster can reboot.
2. A quorum of intact peers has replied. The replica fences as in a rejoin. n-q+1 would be safe, but with an even n they are no quorum, and several rebooted voters
   could all fence and leave nobody to elect a leader. Peers without a proof do not count: two old disks would vouch for each other.

A move needs no proof of its own. A peer's reply is preceded by its placements, which discards the replies of superseded incarnations, and the mark holds the sum of the
incarnations. The survey remains as a source of evidence.

## Exclusion

A and B commit while C is down, and B reboots. A cannot tell this from a cut during which B committed with C and then lost that. So either B needs A's consent
to commit with C, or it needs C after a reboot. One of two restarts must wait.

| Option | Why not |
|---|---|
| Commit C's removal, as a Raft configuration change or a log entry | If A then fails and C returns, the region stops, where it used to resume. An old disk also brings back an old configuration |
| A lease on A's knowledge | A timeout would become trust again |
| **B ignores C, and A and one witness hold that. A proof needs both, and a release either** | Chosen. Both restarts resume while one other region is reachable. Without a witness, the reboot resumes and the return of C alone waits |

Holders keep exclusions in their marks. A leader can commit an entry that it has not synced, so after a restart A may lack a commit of B and C. It then holds the exclusion
again only once its log has reached B's. A token that changes with each new nonce keeps a delayed request from restoring a released exclusion.

## Wrong guesses

- Trailing looked safe once its timeout was gone, and passed 300 seeds of random old disks. The next 200, after a change had shifted the random numbers, forked twice. A heartbeat's commit
  index rests on the leader's `Match`, and the old disk had entries there that the leader had since replaced. A trailing replica now ends such a term.
- The same run found a deadlock. A replica that knew of its loss had the longest log, and its rebooted peers trailed it. It may now use the first proof.
- A rebooted replica first adopted the exclusion in the first reply that had one. Both peers can hold one, of which only the second is valid.
- A follower's acknowledgement beyond the end of the own log looked like evidence on any replica. A
  leader may send entries before it has synced them, so after a plain crash it is not. It counts only
  while the replica leads.
- The planted defect was first left to the random fault schedule, and an unrelated new fault made the seed
  miss it. It now always runs the scenario with a lagging zone, and was caught in 10 of 10 seeds.

## Checks

`Options.UnsafeTrustDisk` turns the mechanism off, for the tests that must fail without it. With it on,
the random test in `raftlog` applies different entries at one index, and `sim` returns a read index below
an acknowledged write. With the mechanism, 600 seeds of the former and 40 of `logserver` passed.

The proofs' planted defect restores the mark together with the disk, and both `raftlog` and `sim` catch it. Without it, 900 seeds of random old disks passed, 900 more
with exclusions, and 26 seeds of `sim`. A build that took every disk as proven failed `domicile check --faults old-disk` at its first fault: seven reads returned an erased value.
The cost of the mark's write has not been measured.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Empty, old and corrupt disks

Start the node on whatever disk it has, and wait for `/healthz`. A log replica votes, and answers read index requests, only
once it has a proof that it has forgotten no vote or acknowledgement. No timeout replaces a proof.

| Proof | Covers |
|---|---|
| The log files match the node's *mark* | A restart of the process, even while another zone is down |
| Every peer has replied, and the replica has caught up with them | Reboots, of one zone after another or of all at once |
| A quorum of its peers has elected a leader without it | A reboot of a voter of a cross-region log during a cut |
| The peer that is down was *excluded*, and the replica has caught up with the other | A reboot while another zone has been down for 30 s |

The mark is a small file in `/dev/shm/domicile-*` that holds the end of the newest log write. It outlives the process but not a reboot,
so restoring a disk does not restore it. Deleting it is always safe. Never copy or restore it. In a container, mount a `/dev/shm` that outlives the
container, or else every restart counts as a reboot.

A replica excludes a peer that has been silent for 30 s, and logs `has excluded a silent peer`. It then commits only together with
its other peer. That peer and a *witness*, a node of another region, hold the exclusion in their marks. When the excluded peer
returns, either of them releases the exclusion within one round trip.

Each replica also tells its peers and its witnesses the newest vote and acknowledgement that it has synced. If such a record or
the mark shows that the disk is old, that overrides every proof, and all logs on the disk rejoin.

| Phase | The replica | Ends when |
|---|---|---|
| verifying | Takes no part in Raft | It has the replies that a proof needs. It waits up to 1 s more for the other peers and one witness |
| trailing | May have acknowledged more than it has. Follows a leader, and votes only for a log that has all of that | It has caught up |
| fencing | Has lost data. Takes no part in Raft | Both other zones have replied with their data intact; in the global log, enough voters to meet every quorum |
| catching up | Has lost data. Follows a leader, and does not vote | It has synced an entry of a leader that was elected without it, or no peer has a longer log |
| active | Votes, and answers read index requests | |

A rejoin ends the current term of each affected group. The same leader is then elected again without
waiting for a timeout.

| Situation | Result |
|---|---|
| Two zones are down, and the process of one returns with its disk | The region resumes 1 to 2 s later, or up to 3 s if the third zone drops packets |
| While one zone is down, another reboots: within 30 s, during a cut from its witness, or together with the third zone or that witness | The region waits for the zone that is down, because the disks may be old |
| An excluded zone returns while a second zone is down, and no witness holds the exclusion or that witness is unreachable | The region waits for the second zone or the witness. A cluster of one region has no witness |
| Log files fail their checksums at the start | They are renamed to `log.corrupt-<time>` and `personal-log.corrupt-<time>`, an error is logged, and the node rejoins. It deletes the personal directory once it has caught up. The other is yours to delete. The files of a mount point move into a subdirectory with that name |
| A corrupt entry is read while the node runs | The node stops with an error. Its next start sets the files aside |

`/healthz` answers 503 until the node's regional replicas are active, and `/readyz` until all are. Both, and the node's log, give the reason:

```
4 log replicas are rejoining: 4 have not verified that the disk is current and wait for eu-a-1
```

Two faults defeat the proofs, and are detected only if a node with a later record replies:

- A mark is as old as the disk. That takes a virtual machine that is restored with its memory, or a node that has run under another
  user, peer address or machine, and then returns to its earlier disk on a machine that has not rebooted.

### Forks

A log *forks* if it continues without a batch that some node still holds. `domicile recover` never lets it, but the two faults above can. No command repairs a fork.

| Who holds the batch | What happens |
|---|---|
| A zone of the log's region | Its node stops with "the log has forked" when it returns, however late. Keep its data directory: it may be the only copy |
| A region that has mirrored it | It refuses the new batches, logs an error, and sets `domicile_forked_mirrors`. The home stays unavailable there |
