// Package bucketmove moves buckets between the replica sets of a region. Each phase of a move is a step in the global log:
//
//  1. Copying. For each home, each destination node pulls pages from one replica of each source: first its rows,
//     and then the rows that have changed since.
//  2. Switched. The step opens an era, whose transactions the destinations execute. A source finishes the earlier ones,
//     and its pages name the keys that those may still write. Only these keys wait at the destination.
//  3. Deleting. Once the destinations have checkpointed their last pages, every node deletes the rows that it does not own.
//
// No result depends on when a step is taken. A node that has not finished phase 2 by step 3 needs a snapshot. If no
// replica can send one, the region postpones that step.
// journal/bucket-map.md has the reasons.
package bucketmove

import (
	"cmp"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

const (
	// defaultPageKeyCount keeps the installation of a page, during which the executor does nothing else, well below a millisecond.
	defaultPageKeyCount = 256
	// A node starts the next page of a copy or a deletion at each tick. While it has started fewer than pagesPerTick since
	// then, it also does so as soon as the previous page has ended.
	pagesPerTick = 8
)

// ErrMissedSwitch reports that the region has finished a switch which this node has not. Two replicas of each set have
// checkpointed it, so the node can continue from a snapshot.
var ErrMissedSwitch = errors.New("the region has moved buckets without this node")

// Config is what a Mover needs from its executor.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Shards   *shard.Engine
	Send     message.Sender
	Random   *rand.Rand
	Logger   *slog.Logger
	// ExportOutcomes encodes the outcomes that this node keeps. OnHandoff takes those of a source that has sent all rows of a home.
	ExportOutcomes func() []byte
	OnHandoff      func(outcomes []byte)
	// IsDiscarded reports whether key belongs to a dropped relation, and this node has deleted its row or is about to.
	IsDiscarded func(key txn.Key) bool
	// IsCheckpointUrgent reports whether rows that can wait should not be written now.
	IsCheckpointUrgent func() bool
	// AbsenceTimeout is how long a move waits for a silent node, and for phase Deleting.
	AbsenceTimeout time.Duration
	// PageKeyCount bounds the keys that one page examines. 0 means defaultPageKeyCount.
	PageKeyCount int
}

// Counters counts what a Mover has done.
type Counters struct {
	CopiedRowCount, CopiedBytes, DeletedRowCount, EarlyDeletionCount uint64
}

// homeMove is the unfinished work for one home.
type homeMove struct {
	home    txn.Home
	imports []*bucketImport
	// isSwitching is set from the switch until the node has all its rows, and has finished the earlier transactions.
	isSwitching bool
	// foreignBuckets is the buckets whose rows deletion removes. deletion is nil if there are none.
	foreignBuckets placement.BucketSet
	deletion       *rowDeletion
	// purgeLimit is the seal through which those rows reflect erasures.
	purgeLimit txn.Seal
}

// Mover is one node's part in moves, as a source and as a destination. It is a state machine with no goroutines,
// clock or I/O of its own.
type Mover struct {
	Config
	location placement.Location
	state    *placement.MapState
	homes    []homeMove
	exports  []*bucketExport
	Counters Counters
	// pageBudget is the rest of pagesPerTick.
	pageBudget int
	early      earlyDeletion
	dead       deadRows
	// durable is that of the newest durable checkpoint.
	durable Progress
	// failure is the first error of a job, or ErrMissedSwitch.
	failure error
}

// NewMover returns the Mover of a cluster that has never moved a bucket. Restore loads a checkpoint into it.
func NewMover(config Config) *Mover {
	config.PageKeyCount = cmp.Or(config.PageKeyCount, defaultPageKeyCount)
	m := &Mover{Config: config, location: config.Topology.GetLocation(config.Self), state: &placement.MapState{}}
	for home := range config.Topology.GetHomes().All() {
		m.homes = append(m.homes, homeMove{home: home})
	}
	return m
}

// ApplyState takes the region's map after each era, before the shards run again.
func (m *Mover) ApplyState(state *placement.MapState) error {
	if state.Version == m.state.Version {
		return nil
	}
	previous, hasDeletedValues := m.state, m.early.isFinished && m.early.retainsNoValue()
	m.state, m.early = state, earlyDeletion{}
	if state.Phase == placement.Switched {
		m.startDeadRows()
		m.Shards.TraceErasures(state.SwitchEra)
	} else if state.Phase != placement.Deleting {
		m.stopDeadRows()
		m.Shards.TraceErasures(0)
	}
	m.Logger.Info("the bucket map has a new version", "version", state.Version, "phase", state.Phase.String())
	isInvolved := state.Origin.HasSet(m.location.Index) || state.Target.HasSet(m.location.Index)
	for i := range m.homes {
		h := &m.homes[i]
		switch state.Phase {
		case placement.Copying:
			h.imports = m.planImports(h.home)
		case placement.Switched:
			h.isSwitching = isInvolved
		case placement.Deleting:
			if m.trySettle(h); h.isSwitching {
				return ErrMissedSwitch
			}
			m.planDeletion(h, m.findDeletionLimit(h, previous.Phase == placement.Switched, hasDeletedValues))
		case placement.Stable:
		}
		m.updateShards(h)
	}
	return nil
}

// planImports returns one import for each replica set that gives buckets to this node's.
func (m *Mover) planImports(home txn.Home) (imports []*bucketImport) {
	for source := range m.state.GetSetCount() {
		if buckets := m.state.Origin.CollectMoved(m.state.Target, source, m.location.Index); source != m.location.Index && !buckets.IsEmpty() {
			imports = append(imports, &bucketImport{sourceIndex: source, awaited: shard.SelectBucketRows(home, buckets), sourceZone: m.location.Zone})
		}
	}
	return imports
}

// findDeletionLimit returns h.purgeLimit at the start of phase Deleting. hasDeletedValues means that an early deletion has left none.
func (m *Mover) findDeletionLimit(h *homeMove, hasSwitched, hasDeletedValues bool) txn.Seal {
	earlierLimit, limit := m.findPurgeLimit(h), m.findErasedThrough()
	if hasDeletedValues && clusterversion.GetActive() >= 5 {
		limit = txn.Seal{Era: math.MaxUint32}
	}
	switch {
	case earlierLimit == nil:
		return limit
	case hasSwitched:
		return txn.MinSeal(*earlierLimit, limit)
	}
	return *earlierLimit
}

// planDeletion covers the buckets that this node has given away, or has copied for a canceled move.
func (m *Mover) planDeletion(h *homeMove, purgeLimit txn.Seal) {
	h.purgeLimit = purgeLimit
	self := uint16(m.location.Index)
	for bucket, owner := range m.state.Owners {
		if owner != self && (m.state.Origin[bucket] == self || m.state.Target[bucket] == self) {
			h.foreignBuckets.Add(txn.Bucket(bucket))
		}
	}
	h.imports = nil
	h.startDeletion()
}

func (h *homeMove) startDeletion() {
	if !h.foreignBuckets.IsEmpty() {
		h.deletion = &rowDeletion{remaining: shard.SelectBucketRows(h.home, h.foreignBuckets)}
	}
}

// updateShards must follow each change of the rows that h awaits or deletes.
func (m *Mover) updateShards(h *homeMove) {
	var era txn.Era
	var awaited []shard.RowSelection
	if h.isSwitching {
		era = m.state.SwitchEra
		for _, i := range h.imports {
			awaited = append(awaited, i.awaited)
		}
	}
	m.Shards.SetAwaitedRows(h.home, era, awaited)
	m.Shards.SetHasForeignRows(h.home, m.state.Phase != placement.Stable || h.deletion != nil)
	m.Shards.SetLacksRetainedRows(h.home, h.home == m.location.Region && m.early.isStarted)
}

// isReplaced reports whether a copy from another region has taken home past the switch. A destination then has all its rows, and
// a source lacks those as of the switch.
func (m *Mover) isReplaced(home txn.Home) bool {
	return m.state.Phase == placement.Switched && m.Shards.IsReplacedFrom(home, m.state.SwitchEra)
}

// observeHomeTransfer ends the sessions whose rows a copy from another region may have written. It must precede each of their writes.
func (m *Mover) observeHomeTransfer(h *homeMove) {
	for _, i := range h.imports {
		if m.Shards.IsDetached(h.home) {
			i.hasWrittenRows, i.session = true, importSession{}
		} else if i.awaited.Spans != nil && m.isReplaced(h.home) {
			i.awaited.Spans, i.session = nil, importSession{}
			m.updateShards(h)
		}
	}
}

// trySettle ends the switch of h if nothing of it remains.
func (m *Mover) trySettle(h *homeMove) {
	era := m.state.SwitchEra
	m.observeHomeTransfer(h)
	if !h.isSwitching || len(h.imports) > 0 || !m.Shards.HasFinishedEras(h.home, era) {
		return
	}
	if m.findDigestHeir() >= 0 {
		m.Shards.AdjustDigest(h.home, era, -m.Shards.SumWritesBeforeEra(h.home, era))
	}
	h.isSwitching = false
	m.updateShards(h)
}

// findDigestHeir returns the replica set that takes over the digest of this node's, so that the zone's sum outlasts it. It
// returns -1 unless the move drains this node.
func (m *Mover) findDigestHeir() int {
	lowestBucket := slices.Index(m.state.Origin[:], uint16(m.location.Index))
	if lowestBucket < 0 || m.state.Target.HasSet(m.location.Index) {
		return -1
	}
	return int(m.state.Target[lowestBucket])
}

// Tick does the work that depends on time. After an error the node cannot use its storage.
func (m *Mover) Tick(now txn.Time) error {
	m.pageBudget = pagesPerTick
	m.expireExports(now)
	m.tickEarlyDeletion(now)
	m.tickDeadRows(now)
	for i := range m.homes {
		h := &m.homes[i]
		if m.trySettle(h); h.deletion == nil {
			for _, pending := range h.imports {
				m.advanceImport(now, h, pending)
			}
		} else if h.home != m.location.Region && m.homes[m.location.Region].deletion != nil {
			// Only the region's own home has personal values, whose purge has a deadline.
			continue
		} else if m.advanceDeletion(h.home, &h.deletion); h.deletion == nil {
			h.foreignBuckets = placement.BucketSet{}
			m.updateShards(h)
		}
	}
	return m.failure
}

// Step handles a page request, a reply or a report. An error means that it was malformed.
func (m *Mover) Step(now txn.Time, received message.Message) error {
	sender := m.Topology.GetLocation(received.From)
	r := codec.NewReader(received.Public)
	header := decodePageHeader(&r)
	if r.Err() != nil || sender.Region != m.location.Region || int(header.home) >= len(m.homes) {
		return codec.ErrCorrupt
	}
	switch kind := received.Kind; {
	case header.copyEra != m.state.CopyEra:
		return nil
	case kind == message.DeadRowRequest:
		m.serveDeadRows(received.From, header)
		return r.Finish()
	case kind == message.DeadRowReply:
		return m.receiveDeadRows(now, received.From, header, &r)
	case !m.isTransferring():
		return nil
	case kind == message.BucketPageRequest:
		return m.serveRequest(now, received.From, header, &r)
	case kind == message.BucketReport:
		return m.receiveAwaitedReport(now, received.From, &r)
	default:
		return m.receiveReply(now, header, &r, received.Personal)
	}
}

func (m *Mover) isTransferring() bool {
	return m.state.Phase == placement.Copying || m.state.Phase == placement.Switched
}

// IsAwaitingHandoff reports whether this node owns bucket, and lacks the rows or outcomes of one of homes from its earlier owner.
func (m *Mover) IsAwaitingHandoff(homes txn.HomeSet, bucket txn.Bucket) bool {
	for home := range (homes & m.Topology.GetHomes()).All() {
		if h := &m.homes[home]; h.isSwitching && slices.ContainsFunc(h.imports, func(i *bucketImport) bool { return i.awaited.Buckets.Contains(bucket) }) {
			return true
		}
	}
	return false
}
