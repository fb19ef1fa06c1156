package raftlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// maxMessageBytes bounds the entries of one message and of one Tick, unless one entry is larger.
	maxMessageBytes     = 1 << 20
	maxInFlightMessages = 256
	maxInFlightBytes    = 8 << 20
	// maxHeldMessages bounds the messages to peers that wait for a stalled disk.
	maxHeldMessages = 4096
)

// StateMachine receives a group's entries. The slices are immutable and may be retained.
type StateMachine interface {
	// ObserveAppend is called when an entry joins the local log, before it is acknowledged. It is not
	// called for the entries that were in the log at the start.
	ObserveAppend(entry Entry) error
	// Apply is called for each committed entry after the snapshot, in order, again at every start.
	Apply(entry Entry) error
	// Restore replaces the state with that of a snapshot, at the start or from the leader.
	Restore(snapshot Snapshot) error
	// CheckSnapshot returns ErrFork if a leader's snapshot does not stand for the entries through keptIndex, which it would replace.
	CheckSnapshot(snapshot Snapshot, keptIndex uint64) error
}

// GroupConfig configures a Group.
type GroupConfig struct {
	// IsCatchingUp, unless nil, reports whether the leader is storing a backlog. That would make any leader slow, so it does not hand over.
	IsCatchingUp func() bool
	Timing
	ID     GroupID
	Voters []txn.NodeID
	// FormerVoters lists the voters of an earlier release, if those were fewer.
	FormerVoters []txn.NodeID
	// PreferredLeader campaigns as soon as it starts. The others wait longer than usual at their start.
	PreferredLeader txn.NodeID
	// GetCampaignDelay, unless nil, replaces a follower's jitter. It postpones this replica's campaigns, but not its votes for others.
	// lastLeader is the preferred leader until the replica has known another.
	GetCampaignDelay func(lastLeader txn.NodeID) time.Duration
	// SteadyTimeoutReduction shortens the election timeouts of a follower whose leader has been sending without gaps.
	SteadyTimeoutReduction time.Duration
	// QuorumTimeout, unless 0, is how long a leader keeps sending without hearing a quorum.
	QuorumTimeout time.Duration
	// RegionVoters lists the voters in this replica's region, if the group spans regions.
	RegionVoters []txn.NodeID
	// Witnesses lists nodes outside the group that record this replica's promises.
	Witnesses []txn.NodeID
	Rand      *rand.Rand
	Send      message.Sender
}

// heldMessage waits until Job number job has finished.
type heldMessage struct {
	job     uint64
	message *raftpb.Message
}

// acknowledgement identifies a successful MsgAppResp.
type acknowledgement struct{ term, index uint64 }

// Group is this node's replica of one Raft group.
//
// It uses Raft's asynchronous storage interface. Changes enter the groupLog at once, and Raft is told
// at once that it can read them from there. Everything that vouches for their durability, the
// leader's acknowledgement to itself included, is held until their Job has finished. So an entry
// commits when a quorum has synced it, and is applied then even if this node's disk is slower.
type Group struct {
	config         GroupConfig
	self           txn.NodeID
	store          *Store
	log            *groupLog
	node           *raft.RawNode
	stateMachine   StateMachine
	timer          electionTimer
	quorumTimer    quorumTimer
	diskTimer      diskTimer
	handover       handoverState
	succession     successionState
	followerCommit followerCommitState
	traffic        []followerTraffic // parallel to config.Voters
	logger         *slog.Logger

	rejoin          rejoinState
	mark            *groupMark
	exclusion       exclusionState
	hasReportedLoss bool
	promise         Promise
	pendingReplies  []pendingReply
	tickedAt        txn.Time
	// highestPromisedTerm is the highest term in a promise that another node has recorded for this replica.
	highestPromisedTerm uint64

	role        raft.StateType
	leader      txn.NodeID
	appliedTerm uint64
	// hasWork is set when node may have a Ready.
	hasWork             bool
	held                []heldMessage
	lastAcknowledgement acknowledgement
	failure             error
	// lastAppend is empty between calls of Tick, since it may hold personal sections.
	lastAppend appendEncoding
}

// StartGroup starts the replica of a group in Config.Groups. It must be called once for each group.
func (s *Store) StartGroup(now txn.Time, config GroupConfig, stateMachine StateMachine) (*Group, error) {
	logIndex := s.findLog(config.ID)
	if logIndex < 0 || !slices.Contains(config.Voters, s.config.Self) {
		return nil, fmt.Errorf("node %d is not a replica of group %#x", s.config.Self, config.ID)
	}
	g := &Group{config: config, self: s.config.Self, store: s, log: s.logs[logIndex], stateMachine: stateMachine, hasWork: true}
	g.logger, g.tickedAt = s.config.getLogger().With("group", fmt.Sprintf("%#x", config.ID)), now
	g.mark, g.traffic = &s.mark.groups[logIndex], make([]followerTraffic, len(config.Voters))
	for _, voter := range config.Voters {
		g.log.voters = append(g.log.voters, uint64(voter))
	}
	if g.log.snapshot.Index > 0 {
		if err := g.restoreSnapshot(); err != nil {
			return nil, err
		}
	}
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(g.self), Storage: g.log, Applied: g.log.appliedIndex, AsyncStorageWrites: true,
		HeartbeatTick: 1, ElectionTick: int(2 * config.MaxElectionTimeout / config.HeartbeatInterval),
		PreVote: true, CheckQuorum: true, DisableProposalForwarding: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInFlightMessages, MaxInflightBytes: maxInFlightBytes,
		// Raft's log lines may quote entries, which hold personal values. Its panics still propagate.
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		return nil, err
	}
	g.node = node
	g.startElectionTimer(now)
	g.startRejoin()
	g.startExclusion()
	return g, nil
}

// Step handles a message from a peer or a witness. An error means that the message
// was invalid and is ignored.
func (g *Group) Step(now txn.Time, m message.Message) error {
	if m.Kind == message.ExclusionReply {
		return g.receiveExclusionReply(m)
	}
	if m.From == g.self || !slices.Contains(g.config.Voters, m.From) {
		return fmt.Errorf("node %d is not a peer in group %#x", m.From, g.config.ID)
	}
	g.setSilence(m.From, 0)
	switch {
	case g.failure != nil:
		return nil
	case m.Kind == message.ReplicaQuery:
		return g.receiveQuery(m)
	case m.Kind == message.ReplicaReply:
		return g.receiveReply(m)
	case m.Kind == message.StallNotice:
		return g.receiveStallNotice(m)
	case m.Kind == message.DistanceProbe:
		return g.receiveDistanceProbe(m)
	case m.Kind == message.DistanceReply:
		return g.receiveDistanceReply(now, m)
	case m.Kind == message.CommitQuery || m.Kind == message.CommitReply:
		return g.receiveCommitMessage(m)
	case m.Kind == message.HandoverNotice:
		return g.receiveHandoverNotice(now, m)
	}
	decoded, promise, err := g.log.decodeMessage(m)
	if err != nil {
		return err
	}
	g.store.RecordPromise(m.From, g.config.ID, promise)
	if m.From == g.mark.exclusion.peer || !g.admitMessage(decoded) {
		return nil
	}
	if g.failure = cmp.Or(g.failure, g.checkCommittedEntries(decoded)); g.failure != nil {
		return nil //nolint:nilerr // The next Tick reports the failure.
	}
	kind := decoded.GetType()
	g.observeResponse(m.From, kind)
	if !g.getTraffic(decoded.GetFrom()).admitReceived(decoded) {
		return nil
	}
	isFromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
	if isFromLeader && decoded.GetTerm() == g.succession.endedTerm {
		// The notice has overtaken this message, which would restore the leader's lease.
		return nil
	}
	if kind == raftpb.MsgPreVoteResp {
		g.observePreVoteResponse(decoded)
	}
	if isFromLeader && decoded.GetTerm() >= g.log.state.term {
		g.observeLeaderMessage(now)
	}
	if kind == raftpb.MsgHeartbeat {
		g.lastAcknowledgement = acknowledgement{}
	}
	if len(decoded.GetEntries()) == 0 || !g.store.isBacklogged() {
		g.stepNode(decoded)
	}
	return nil
}

// stepNode passes a message to Raft. The next Tick reports a failure.
func (g *Group) stepNode(m *raftpb.Message) {
	defer g.recoverReadFailure()
	g.hasWork = true
	g.failure = cmp.Or(g.failure, g.node.Step(m))
}

// recoverReadFailure is deferred around calls of Raft, which panics when its storage returns an error.
// Other panics propagate.
func (g *Group) recoverReadFailure() {
	if g.log.readFailure != nil {
		_ = recover()
		g.failure = g.log.readFailure
	}
}

// Tick runs the timers, sends messages and applies a bounded volume of committed entries. The owner
// calls it after Step, Propose and Store.FinishJob, and at GetNextDeadline. After an error the node must
// stop.
func (g *Group) Tick(now txn.Time) error {
	if g.failure == nil {
		g.advance(now)
	}
	if g.failure != nil {
		return fmt.Errorf("group %#x: %w", g.config.ID, g.failure)
	}
	return nil
}

func (g *Group) advance(now txn.Time) {
	defer g.recoverReadFailure()
	elapsed := g.measureElapsed(now, g.tickedAt)
	g.tickRejoin(now, elapsed)
	g.tickExclusion(elapsed)
	g.tickDiskTimer(elapsed)
	g.tickedAt, g.failure = now, cmp.Or(g.failure, g.store.saveMark())
	if g.failure != nil {
		return
	}
	g.tickHandover(now)
	g.handOverIfDiskStalled()
	err := errors.Join(g.releaseHeldMessages(), g.tickElectionTimer(now), g.processReady())
	g.lastAppend = appendEncoding{}
	if g.failure = cmp.Or(g.failure, err); g.failure == nil {
		g.sendReplies()
		g.sendExclusionRequests(now)
		g.tickFollowerCommit(now)
	}
}

// GetNextDeadline returns the time at which Tick next has work. It may be in the past.
func (g *Group) GetNextDeadline() txn.Time {
	if g.hasWork || g.failure != nil || g.canReleaseMessage() || g.canSendReply() {
		return 0
	}
	return min(g.getElectionDeadline(), g.getRejoinDeadline(), g.getProbeDeadline(), g.getCommitQueryDeadline())
}

func (g *Group) processReady() error {
	for appliedBytes := 0; g.hasWork && appliedBytes < maxMessageBytes; {
		if g.hasWork = g.node.HasReady(); !g.hasWork {
			break
		}
		ready := g.node.Ready()
		if err := g.storeChanges(&ready); err != nil {
			return err
		}
		for _, m := range ready.Messages {
			if err := g.routeMessage(m); err != nil {
				return err
			}
		}
		for _, entry := range ready.CommittedEntries {
			appliedBytes += computeEntryCost(entry)
		}
	}
	return nil
}

// storeChanges puts the contents of the Ready's MsgStorageAppend in the log. It precedes the routing
// of the Ready's messages, so that those which depend on the changes wait for the right Job.
func (g *Group) storeChanges(ready *raft.Ready) error {
	if ready.SoftState != nil {
		g.observeRole(ready.SoftState)
	}
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		if state.GetVote() != 0 && (state.GetVote() != g.log.state.vote || state.GetTerm() != g.log.state.term) {
			g.resetElectionTimer()
		}
		g.log.setHardState(hardState{
			term: state.GetTerm(), vote: state.GetVote(), commit: state.GetCommit(), hasLostData: g.log.state.hasLostData,
		})
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		g.log.installSnapshot(convertRaftSnapshot(ready.Snapshot))
		if err := g.restoreSnapshot(); err != nil {
			return err
		}
	}
	if len(ready.Entries) > 0 {
		g.log.appendEntries(ready.Entries)
	}
	for _, entry := range ready.Entries {
		if err := g.stateMachine.ObserveAppend(splitEntry(entry)); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) restoreSnapshot() error {
	g.log.appliedIndex, g.appliedTerm = g.log.snapshot.Index, g.log.snapshot.Term
	return g.stateMachine.Restore(g.log.snapshot)
}

func (g *Group) routeMessage(m *raftpb.Message) error {
	switch m.GetType() {
	case raftpb.MsgStorageApply:
		for _, entry := range m.GetEntries() {
			if err := g.stateMachine.Apply(splitEntry(entry)); err != nil {
				return fmt.Errorf("apply entry %d: %w", entry.GetIndex(), err)
			}
			g.log.appliedIndex, g.appliedTerm = entry.GetIndex(), entry.GetTerm()
		}
		fallthrough
	case raftpb.MsgStorageAppend:
		for _, response := range m.GetResponses() {
			if err := g.routeMessage(response); err != nil {
				return err
			}
		}
		return nil
	case raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return g.deliverWhenDurable(m)
	case raftpb.MsgVote:
		// Raft would let this go before the term is durable. The votes of others could then elect a
		// node that forgets the term in a crash, and leads it a second time with other entries.
		return g.deliverWhenDurable(m)
	default:
		return g.deliverMessage(m)
	}
}

func (g *Group) deliverWhenDurable(m *raftpb.Message) error {
	if g.log.requiredJob <= g.store.finishedJob {
		return g.deliverMessage(m)
	}
	if len(g.held) < maxHeldMessages || m.GetTo() == uint64(g.self) {
		g.held = append(g.held, heldMessage{job: g.log.requiredJob, message: m})
	}
	return nil
}

func (g *Group) canReleaseMessage() bool {
	return len(g.held) > 0 && g.held[0].job <= g.store.finishedJob
}

func (g *Group) releaseHeldMessages() error {
	for g.canReleaseMessage() {
		m := g.held[0].message
		g.held[0], g.held = heldMessage{}, g.held[1:]
		if err := g.deliverMessage(m); err != nil {
			return err
		}
	}
	return nil
}

func (g *Group) deliverMessage(m *raftpb.Message) error {
	g.notePromise(m)
	if m.GetTo() == uint64(g.self) {
		g.hasWork = true
		return g.node.Step(m)
	}
	if m.GetType() == raftpb.MsgAppResp && !m.GetReject() {
		// Raft acknowledges each announcement of a commit index, which repeats the last acknowledgement.
		// If that one was lost, the leader asks again after a heartbeat, which clears this filter.
		current := acknowledgement{term: m.GetTerm(), index: m.GetIndex()}
		if current == g.lastAcknowledgement {
			return nil
		}
		g.lastAcknowledgement = current
	}
	if m.GetType() == raftpb.MsgVote {
		g.timer.voteRequests, g.timer.requestedAt = append(g.timer.voteRequests, m), g.tickedAt
	}
	if m.GetType() == raftpb.MsgPreVoteResp && m.GetReject() && g.mayLead() {
		end := g.log.getLastEntryID()
		m.LogTerm, m.Index = &end.term, &end.index
	}
	if !g.isSendingSuspended() && g.getTraffic(m.GetTo()).admitSent(m) {
		g.config.Send(g.lastAppend.encodeMessage(g.config.ID, g.promise, m))
	}
	if m.GetType() == raftpb.MsgSnap {
		// The leader resumes probing, and sends the snapshot again if this one turns out to be lost.
		g.node.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
	return nil
}

// GetLeadershipTerm returns the term if this replica leads the group and has applied an entry of that
// term, and so every earlier entry. Otherwise it returns 0. It is current as of the last Tick.
func (g *Group) GetLeadershipTerm() uint64 {
	if g.role == raft.StateLeader && g.appliedTerm == g.log.state.term {
		return g.appliedTerm
	}
	return 0
}

// HasAppliedLeaderEntry reports whether the replica knows a leader and has applied an entry of its term. The applied
// entries are then a prefix of that leader's log, even if the log has forked.
func (g *Group) HasAppliedLeaderEntry() bool {
	return g.leader != 0 && g.appliedTerm == g.log.state.term
}

// IsBacklogged reports whether so much waits for the disk that the leader must not propose more.
func (g *Group) IsBacklogged() bool { return g.store.isBacklogged() }

// Propose appends an entry with a non-empty public section. It fails unless this replica is the leader.
func (g *Group) Propose(public, personal []byte) error {
	return g.ProposeParts([][]byte{public}, personal)
}

// ProposeParts is Propose for the concatenation of publicParts.
func (g *Group) ProposeParts(publicParts [][]byte, personal []byte) error {
	data := joinParts(publicParts, personal)
	if data == nil {
		return fmt.Errorf("proposal to group %#x has an empty public section", g.config.ID)
	}
	defer g.recoverReadFailure()
	g.hasWork = true
	return g.node.Propose(data)
}

// ReadEntry returns an entry from GroupStatus.FirstIndex through GroupStatus.LastIndex.
func (g *Group) ReadEntry(index uint64) (Entry, error) {
	if index <= g.log.snapshot.Index || index > g.log.getLastIndex() {
		return Entry{}, fmt.Errorf("group %#x holds entries %d through %d, not %d",
			g.config.ID, g.log.snapshot.Index+1, g.log.getLastIndex(), index)
	}
	entry, err := g.log.readEntry(index)
	if err != nil {
		return Entry{}, err
	}
	return splitEntry(entry), nil
}

// Truncate replaces the entries through index with a snapshot that holds data and attachment. It does nothing and
// returns false unless that entry is in the log, applied and written. Files are deleted when the next
// segment starts; a restart before then brings the entries back.
func (g *Group) Truncate(index uint64, data, attachment []byte) bool {
	if index <= g.log.snapshot.Index || index > g.log.appliedIndex || index >= g.log.unwrittenIndex {
		return false
	}
	g.log.removePrefix(Snapshot{Index: index, Term: g.log.getRecord(index).term, Data: data, Attachment: attachment})
	return true
}

// PersistTruncation makes the next Job start a segment, after which no restart reverts a call of Truncate.
func (g *Group) PersistTruncation() { g.store.needsJob, g.store.needsCheckpoint = true, true }

// GroupStatus describes a replica as of its last Tick.
type GroupStatus struct {
	// Leader is 0 if the replica has not heard from a leader recently.
	Leader                                           txn.NodeID
	IsLeader                                         bool
	Term                                             uint64
	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	// HasAppliedCommits is set on a leader that has applied everything that it knows to be committed,
	// which includes all earlier terms.
	HasAppliedCommits bool
	// MayHaveUnappliedCommit is set if the other follower may have committed an entry above AppliedIndex without the leader's knowledge.
	MayHaveUnappliedCommit bool
	// LastTerm is the term of entry LastIndex.
	LastTerm uint64
	// Phase is PhaseActive if the log holds everything that the replica has ever acknowledged.
	Phase Phase
}

// GetStatus returns the replica's status.
func (g *Group) GetStatus() GroupStatus {
	return GroupStatus{
		Leader: g.leader, IsLeader: g.role == raft.StateLeader, Term: g.log.state.term, FirstIndex: g.log.snapshot.Index + 1, LastIndex: g.log.getLastIndex(),
		CommitIndex: g.log.state.commit, AppliedIndex: g.log.appliedIndex, Phase: g.rejoin.phase, LastTerm: g.log.getLastEntryID().term,
		HasAppliedCommits:      g.GetLeadershipTerm() != 0 && g.log.appliedIndex == g.log.state.commit,
		MayHaveUnappliedCommit: min(g.followerCommit.confirmedIndex, g.log.getLastIndex()) > g.log.appliedIndex,
	}
}
