package purge

import (
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// TickInterval is how often Tick must be called. Each call sends one report to each node of the region.
	TickInterval = 500 * time.Millisecond
	// silenceTimeout is the time without a report after which a node is listed for every pending erasure.
	silenceTimeout = 3 * time.Second
	// maxSequencingDelay bounds the time from the start of a transaction to its position.
	maxSequencingDelay = 2 * time.Minute
)

// LocalState describes the files of one node.
type LocalState struct {
	// HasCorruptLogs is set while the personal files of a corrupt log have not been deleted.
	HasCorruptLogs bool
	// Checkpoint is the Point of the durable checkpoint. It is zero if there is none.
	Checkpoint Point
	// LogsPurgedThrough is the seal through which no log file holds a personal section.
	LogsPurgedThrough txn.Seal
	// LogsScrubbedThrough is the time of the last result of LogScrubber.RemoveDeadValues.
	LogsScrubbedThrough txn.Time
	// LogsStartSeal is where the logs of the node's home ended when the process started.
	LogsStartSeal txn.Seal
	// OldestSegment and NewestSegment are those of raftlog.PersonalSegments.
	OldestSegment, NewestSegment uint32
	IsCaughtUp                   bool
}

// Config is what a Tracker needs from its node.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	// GetNodeName returns the name of the process that runs a virtual node.
	GetNodeName func(txn.NodeID) string
	// ListRetiredHosts returns the processes that may still have files of a virtual node that has moved
	// away. No purge is confirmed while there is one.
	ListRetiredHosts func() []string
	// ListKeylessReplicas, unless it is nil, returns the replicas of this node whose personal files nobody can decrypt.
	ListKeylessReplicas func() []txn.NodeID
	Deadline            Deadline
	Send                message.Sender
	Logger              *slog.Logger

	ReadLocalState func() LocalState
	// ReadFrontier returns the node's frontier of its own home.
	ReadFrontier      func() txn.Seal
	RequestCheckpoint func()
	// FindOldestCopy returns the lowest Copy.From of the transactions in progress, or the zero Seal.
	FindOldestCopy func() txn.Seal
}

// NodeStatus is the newest report of one node.
type NodeStatus struct {
	Name  string
	Point Point
	// CopyFloor, unless it is zero, is the seal above which the node's transactions may have copied erased values.
	CopyFloor txn.Seal
	// ReportedAt is 0 if the node has not reported since this node started.
	ReportedAt txn.Time

	keylessReplicas []txn.NodeID
}

// Tracker follows the purge on every node of a region. Its methods are safe for concurrent use.
type Tracker struct {
	config Config
	region txn.Home
	gate   gate

	mutex sync.Mutex
	// statuses has the nodes that have reported. A round ends when every current node of the region has reported or is keyless.
	// A node that sends rows to an added one knows of it, and so does each recipient of its later reports.
	statuses    map[txn.NodeID]NodeStatus
	hasReported map[txn.NodeID]bool
	// lastRound is what the reports of the last round cover, and confirmed what those of the last two do.
	// One round is too few: after reporting, a node can lose its disk and copy a peer that has not purged yet.
	lastRound, confirmed Point
	holders              []func() Point
	limitSeal            func(txn.Seal) txn.Seal
	copies               copyQueue
	backlog              Backlog
	warnedAt             txn.Time
}

// NewTracker returns a Tracker. The node's checkpoint and logs must be recovered, and not running yet.
func NewTracker(now txn.Time, config Config) *Tracker {
	t := &Tracker{config: config, region: config.Topology.GetLocation(config.Self).Region, statuses: map[txn.NodeID]NodeStatus{}, hasReported: map[txn.NodeID]bool{}}
	t.gate.config = &t.config
	t.gate.start(now, config.ReadLocalState())
	return t
}

func (t *Tracker) listNodes() []txn.NodeID { return t.config.Topology.ListRegionNodes(t.region) }

// AddHolder puts other files with personal values, such as backups, under the purge. This node reports no
// erasure that the result of getPoint does not cover, so none gets its purged_at before it has left them.
func (t *Tracker) AddHolder(getPoint func() Point) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holders = append(t.holders, getPoint)
}

// SetLimit is AddHolder for a holder that may write earlier values at any time, and so must know what this node reports. limitSeal
// gets the Point.Through of all other files, and returns the one to report.
func (t *Tracker) SetLimit(limitSeal func(txn.Seal) txn.Seal) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.limitSeal = limitSeal
}

// GetDeadline returns Config.Deadline.
func (t *Tracker) GetDeadline() Deadline { return t.config.Deadline }

// ReadOwnPoint returns the erasures whose values no file of this node holds.
func (t *Tracker) ReadOwnPoint() Point {
	state := t.config.ReadLocalState()
	point := state.Checkpoint.Intersect(Point{Through: state.LogsPurgedThrough})
	t.mutex.Lock()
	holders, limitSeal := t.holders, t.limitSeal
	t.mutex.Unlock()
	for _, getPoint := range holders {
		point = point.Intersect(getPoint())
	}
	if limitSeal != nil {
		point.Through = limitSeal(point.Through)
	}
	return point
}

// Tick reports this node's Point to its region.
func (t *Tracker) Tick(now txn.Time) {
	t.gate.update(now, t.config.ReadLocalState())
	point, copyFloor := t.ReadOwnPoint(), t.findCopyFloor()
	var keylessReplicas []txn.NodeID
	if t.config.ListKeylessReplicas != nil {
		keylessReplicas = t.config.ListKeylessReplicas()
	}
	encoded := encodeReport(point, copyFloor, keylessReplicas...)
	for _, node := range t.listNodes() {
		t.config.Send(message.Message{To: node, Kind: message.PurgeReport, Public: encoded})
	}
}

// Receive handles a message of Kind PurgeReport. An error means that it was invalid and is ignored.
func (t *Tracker) Receive(now txn.Time, m message.Message) error {
	if topology := t.config.Topology; !topology.IsActive(m.From) || topology.GetLocation(m.From).Region != t.region {
		return fmt.Errorf("node %d is not in the region of node %d", m.From, t.config.Self)
	}
	point, copyFloor, keylessReplicas, err := decodeReport(m.Public)
	if err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.statuses[m.From], t.hasReported[m.From] = NodeStatus{Point: point, CopyFloor: copyFloor, ReportedAt: now, keylessReplicas: keylessReplicas}, true
	t.completeRoundLocked(point)
	return nil
}

// completeRoundLocked ends the round if the report of point was the last that it needed.
func (t *Tracker) completeRoundLocked(point Point) {
	nodes := t.listNodes()
	if slices.ContainsFunc(nodes, func(node txn.NodeID) bool { return !t.hasReported[node] && !t.isKeylessLocked(node) }) {
		return
	}
	var lastRecordAt txn.Time
	for _, node := range nodes {
		if status := t.statuses[node]; t.isKeylessLocked(node) {
			lastRecordAt = max(lastRecordAt, status.ReportedAt.Add(txn.MaxRecordLifetime))
		} else if point = point.Intersect(status.Point); status.CopyFloor != (txn.Seal{}) {
			point.Through = txn.MinSeal(point.Through, status.CopyFloor)
		}
	}
	// The last records of a keyless node may hold copies of erased values, which it can no longer report.
	if point.Through.Time >= lastRecordAt {
		t.lastRound, t.confirmed = point, point.Intersect(t.lastRound)
	}
	clear(t.hasReported)
}

// GetConfirmedPoint returns the erasures whose values no node of the region stores.
func (t *Tracker) GetConfirmedPoint() Point {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.config.ListRetiredHosts()) > 0 {
		return Point{}
	}
	return t.confirmed
}

// ListNodeStatuses returns the newest report of each node of the region that is not keyless.
func (t *Tracker) ListNodeStatuses() []NodeStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var statuses []NodeStatus
	for _, node := range slices.DeleteFunc(t.listNodes(), t.isKeylessLocked) {
		status := t.statuses[node]
		status.Name = t.config.GetNodeName(node)
		statuses = append(statuses, status)
	}
	return statuses
}

// IsSilent reports whether node, which is in this region, has not reported recently.
func (t *Tracker) IsSilent(now txn.Time, node txn.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return now.Sub(t.statuses[node].ReportedAt) >= silenceTimeout
}

// ListPendingNodes returns the names of the nodes that the purge of an erasure may be waiting for.
// startedAt is the start time of its transaction, which precedes its position.
func (t *Tracker) ListPendingNodes(now, startedAt txn.Time) []string {
	names := t.config.ListRetiredHosts()
	for _, status := range t.ListNodeStatuses() {
		mayBePending := slices.ContainsFunc(status.Point.Pending, func(position txn.Position) bool {
			return startedAt <= position.Time && position.Time.Sub(startedAt) < maxSequencingDelay
		}) || slices.ContainsFunc(status.Point.Copies, func(c Copy) bool {
			return startedAt <= c.To.Time && c.From.Time.Sub(startedAt) < maxSequencingDelay
		})
		isPending := mayBePending || status.Point.Through.Time <= startedAt || now.HasElapsed(status.ReportedAt, silenceTimeout)
		if isPending && !slices.Contains(names, status.Name) {
			names = append(names, status.Name)
		}
	}
	if len(names) == 0 {
		return t.listCopyingNodes(startedAt)
	}
	return names
}

// Backlog describes the unpurged erasures that this node's buckets list.
type Backlog struct {
	Count int
	// OldestAt is when the oldest one was acknowledged, or 0 if there is none.
	OldestAt txn.Time
	// IsComplete is unset if the node may have lacked erasures when it counted, or has never counted.
	IsComplete bool
	// OverdueAt is when the oldest erasure was last found past the deadline, or 0 if none was since the node started. It then had OverdueAge.
	OverdueAt  txn.Time
	OverdueAge time.Duration
}

// GetAge returns the age of the oldest erasure of b, or 0.
func (b Backlog) GetAge(now txn.Time) time.Duration {
	if b.OldestAt == 0 {
		return 0
	}
	return now.Sub(b.OldestAt)
}

// RecordBacklog stores backlog, and logs a warning if its oldest erasure nears or has passed the deadline.
func (t *Tracker) RecordBacklog(now txn.Time, backlog Backlog) {
	deadline := t.config.Deadline
	t.mutex.Lock()
	backlog.OverdueAt, backlog.OverdueAge = t.backlog.OverdueAt, t.backlog.OverdueAge
	// A node that is catching up may list an erasure that was purged in time.
	if age := backlog.GetAge(now); age > time.Duration(deadline) && backlog.IsComplete {
		backlog.OverdueAt, backlog.OverdueAge = now, age
	}
	t.backlog = backlog
	shouldWarn := backlog.GetAge(now) >= deadline.GetWarningAge() && now.HasElapsed(t.warnedAt, time.Duration(deadline)/5)
	if shouldWarn {
		t.warnedAt = now
	}
	t.mutex.Unlock()
	if shouldWarn {
		t.config.Logger.Warn("an erasure is not purged yet; see domicile.erasures", "age", backlog.GetAge(now).Round(time.Second),
			"deadline", time.Duration(deadline), "backlog", backlog.Count, "pending_nodes", t.ListPendingNodes(now, backlog.OldestAt))
	}
}

// MarkBacklogIncomplete records that the node has failed to count its backlog again.
func (t *Tracker) MarkBacklogIncomplete() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.backlog.IsComplete = false
}

// GetBacklog returns the last argument of RecordBacklog, with the last missed deadline.
func (t *Tracker) GetBacklog() Backlog {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.backlog
}
