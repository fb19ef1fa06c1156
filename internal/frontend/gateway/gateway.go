package gateway

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/prefetch"
	"github.com/domicile-db/domicile/internal/base/stagetime"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/confirmation"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/purge"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/frontend/reservation"
	"github.com/domicile-db/domicile/internal/frontend/rowlock"
	"github.com/domicile-db/domicile/internal/frontend/schemachange"
	"github.com/domicile-db/domicile/internal/frontend/sequence"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/cache"
)

// Submitter sends records to the logs. It is an executor.Handle, which the simulation wraps to observe each attempt.
type Submitter interface {
	Submit(request *executor.Submission)
	AbandonSubmission(request *executor.Submission)
}

// Config is what a Gateway needs from its node.
type Config struct {
	Runtime
	Self     txn.NodeID
	Topology *placement.Topology
	Engine   *sql.Engine
	Executor *executor.Handle
	Reads    *readclient.Client
	Send     message.Sender
	// Submitter is Executor, or wraps it.
	Submitter Submitter
	// Memory is the budget of the sessions of clients. If it is nil, they have no limit.
	Memory *memory.Pool
	// Purge must be set before the Gateway is used.
	Purge *purge.Tracker
	// RunBackupCommand implements domicile.backup_command. It must be set before the Gateway is used.
	RunBackupCommand func(request string) (string, error)
	// SkipsVersion4, if not nil, reports whether the cluster is upgraded from version 3 without serving clients at version 4.
	SkipsVersion4 func() bool
	// IsAdvancingSequences, if not nil, reports whether the region's counters may be below values that were drawn before a recovery.
	IsAdvancingSequences func() bool
	// IsRepeatingErasures, if not nil, reports whether the region's rows may have values whose erasure a recovery has lost.
	IsRepeatingErasures func() bool
	// PrepareErasures stores erasures in the backups of their home. It must be set before the Gateway is used.
	PrepareErasures func(ctx context.Context, erasures erasureguard.TentativeErasures) error
	// RecordErasures stores the pending erasures in span that have position in the backups of their home. It must
	// be set before the Gateway is used.
	RecordErasures func(ctx context.Context, span txn.Span, position txn.Position) error
	// RelayRate is confirmation.Selector.RelayRate.
	RelayRate int
	// Stopped is closed when the executor stops.
	Stopped <-chan struct{}
	// Attempts counts submitted records. Its labels are "path" and "outcome".
	Attempts *prometheus.CounterVec
	// DeferredSteps counts this node's attempts on deferred calls. Its label is "outcome".
	DeferredSteps          *prometheus.CounterVec
	IdempotencyKeyLifetime time.Duration
	Logger                 *slog.Logger
}

// Gateway runs the transactions of one node's clients.
type Gateway struct {
	Config
	Admission admission.Controller
	region    txn.Home
	// nextReferenceSerial starts at a random value, so references stay unique across restarts.
	nextReferenceSerial atomic.Uint64
	// newestEra caches the most recently used era.
	newestEra       atomic.Pointer[eraState]
	isUpgraded      atomic.Bool
	attemptCounters attemptCounters
	sequences       *sequence.Allocator
	schemaChanges   *schemachange.Coordinator
	// movementHints is keyed by transaction.getHintKey. hasMovementHints spares the lookup while it is empty.
	movementHints     *cache.Cache[*movementHint]
	hasMovementHints  atomic.Bool
	readGroups        readGroups
	gates             confirmation.Selector
	executions        *forwarding.ExecutionPool
	DirectReadCounts  DirectReadCounts
	Reservations      reservation.Table
	RowLocks          rowlock.Service
	CommitCounts      CommitCounts
	verifiesWriteSets bool
	waits             [len(waitStageNames)]stagetime.Waits
	// pendingGlobalBytes is the sum of writeAttempt.globalGrowthBytes.
	pendingGlobalBytes atomic.Int64
	// unusedReservations holds the reservations of idempotency keys that their sessions could not remove.
	unusedReservations chan *unusedReservation

	mutex    sync.Mutex
	sessions map[*session]struct{}
	// internalWriters holds the gateway's own sessions that are in runTrackedAttempts.
	internalWriters map[*session]struct{}
}

// New returns a Gateway.
func New(config Config) *Gateway {
	g := &Gateway{Config: config, region: config.Topology.GetLocation(config.Self).Region, sessions: map[*session]struct{}{}}
	g.internalWriters = map[*session]struct{}{}
	g.schemaChanges, g.executions = g.newSchemaCoordinator(), g.newExecutionPool()
	g.sequences = sequence.NewAllocator(config.Topology, g.region)
	g.Reservations = reservation.Table{Self: g.Self, ListNodes: g.Topology.ListNodes, Send: g.Send, Now: g.Now,
		RunAfter: func(delay time.Duration, run func()) { g.AfterFunc(delay, run) }}
	g.RowLocks = rowlock.Service{Self: g.Self, Send: g.Send, GetLeader: g.Executor.GetHomeLeader,
		ListRegionNodes: func() []txn.NodeID { return g.Topology.ListRegionNodes(g.region) },
		ReadClock:       g.ReadClock, Now: g.Now, RunAfter: g.Reservations.RunAfter}
	g.gates = confirmation.Selector{Self: g.Self, Topology: g.Topology, Prober: g.Reads, RelayRate: g.RelayRate}
	g.unusedReservations = make(chan *unusedReservation, maxUnusedReservationCount)
	g.movementHints = cache.New[*movementHint](movementHintCapacity)
	g.attemptCounters = resolveAttemptCounters(config.Attempts)
	g.verifiesWriteSets = os.Getenv(workspace.VerifyWriteSetsVariable) == "1"
	g.nextReferenceSerial.Store(g.Uint64())
	return g
}

// OpenSession implements SessionOpener.
func (g *Gateway) OpenSession(settings *Settings) Session {
	s := newSession(g, settings)
	s.isClient, s.sessionMemory = true, newSessionMemory(g.Memory)
	s.task.AddHotRange(prefetch.GetObjectRange(s))
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sessions[s] = struct{}{}
	return newDirectReader(clientSession{s})
}

func (g *Gateway) removeSession(s *session) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.sessions, s)
}

// FindOldestSnapshot returns the time of the oldest open snapshot, or 0 if there is none.
func (g *Gateway) FindOldestSnapshot() txn.Time {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	var oldest txn.Time
	for s := range g.sessions {
		if time := txn.Time(s.snapshotTime.Load()); time != 0 && (oldest == 0 || time < oldest) {
			oldest = time
		}
	}
	return oldest
}

func (g *Gateway) getFrontier(home txn.Home) txn.Seal { return g.Executor.GetFrontier(home) }

func (g *Gateway) getNewestEra() txn.Era { return g.Executor.GetNewestEra() }
