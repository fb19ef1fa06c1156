// Package logserver runs all the logs of one node: the replicas of home logs, mirrors and the global
// log that the topology places on it, over one write-ahead log.
//
// Server is a deterministic state machine. Its owner repeats these steps, on one goroutine:
//
//  1. Step for each message that has arrived, and FinishJob if the write job has completed.
//  2. Tick, which does the work that those calls made possible.
//  3. TakeJob, and if there is a job, start it.
//  4. Wait for a message, the job or GetNextDeadline.
//
// Runner does so with the real clock, and a simulation does so with its own.
package logserver

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
	"github.com/domicile-db/domicile/internal/log/sequencer"
)

const truncationInterval = time.Second

// Config configures a Server.
type Config struct {
	Self     txn.NodeID
	Topology *placement.Topology
	FS       vfs.FS
	// Directory is the node's data directory. The server uses its subdirectories log and personal-log.
	Directory string
	Storage   raftlog.Options
	Retention Retention
	// Rand belongs to the server from New on.
	Rand *rand.Rand
	// A Runner calls Send and Flush on several goroutines at once.
	Send message.Sender
	// Flush, unless nil, sends what Send has only queued. A Runner calls it after each pass.
	Flush func()
	// GetEraLead returns sequencer.ComputeEraLead of the highest measured round trip to any region.
	GetEraLead func() time.Duration
	// FindSchemaEra is sequencer.Config.FindSchemaEra.
	FindSchemaEra func(era txn.Era) txn.Era
	// GetKnownOwners is the argument of feed.Publisher.SetOwnerSource. It may be nil if the buckets never move.
	GetKnownOwners func() (*placement.BucketMaps, txn.Era)
	// These are those of sequencer.Config.
	GetGlobalChanges func(txn.Era) *txn.GlobalChanges
	Repairer         sequencer.Repairer
	ConfirmReads     sequencer.ReadConfirmer
	// IsRemote is feed.Publisher.IsRemote for the logs of this node's region. It may be nil.
	IsRemote func(txn.NodeID) bool
	// CompressesBatches applies to the batches that go to the mirrors of other regions.
	CompressesBatches bool
	// Cadence is that of sequencer.Config.
	Cadence *cadence.Controller
	// IsBusy reports whether the node has no CPU time to spare for a mirror's backlog. Nil means false.
	IsBusy func() bool
	// IsClockUsable reports whether the times passed to the server are those of a clock.Clock that is
	// usable. Until then the server seals nothing and tells nobody its time. Nil means true.
	IsClockUsable func() bool
	// Logger receives reports of lost data. It may be nil.
	Logger *slog.Logger
}

// Server is the log server of one node.
type Server struct {
	config      Config
	region      txn.Home
	store       *raftlog.Store
	replicas    []*replica
	tickStates  []tickState // parallel to replicas
	truncatedAt txn.Time
	purge       purgeProgress
	eraSchedule eraScheduleState
	executorEra executorEra

	witnesses          []txn.NodeID
	promisesReportedAt txn.Time

	spools           []*spool
	heartbeatsSentAt txn.Time
}

// New recovers the node's logs from config.Directory, or creates them. It sets corrupt files aside.
func New(now txn.Time, config Config) (*Server, error) {
	if config.IsClockUsable == nil {
		config.IsClockUsable = func() bool { return true }
	}
	s := &Server{config: config, region: config.Topology.GetLocation(config.Self).Region, truncatedAt: now}
	s.replicas, s.witnesses = listReplicas(config.Topology, config.Self), listWitnesses(config.Topology, config.Self)
	store, err := raftlog.OpenOrSetAside(now, buildStoreConfig(config, s.replicas))
	if err != nil {
		return nil, err
	}
	s.store, s.tickStates = store, make([]tickState, len(s.replicas))
	for _, r := range s.replicas {
		if err := r.start(now, config, store); err != nil {
			return nil, errors.Join(fmt.Errorf("start the log of stream %v: %w", r.stream, err), store.Close())
		}
		if r.holdsPersonal(s.region) {
			s.purge.startSeal = txn.MaxSeal(s.purge.startSeal, r.log.GetHighestAppendedSeal())
		}
	}
	if err := s.openSpools(now); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Close releases the files. No job may be running. Everything acknowledged is durable without it.
func (s *Server) Close() error {
	err := s.store.Close()
	for _, p := range s.spools {
		err = errors.Join(err, p.file.closeHandle())
	}
	return err
}

// Step handles a message whose Kind.IsForLogServer. An error means that the message was refused; the
// server remains usable.
func (s *Server) Step(now txn.Time, m message.Message) error {
	if !s.config.Topology.IsActive(m.From) {
		return fmt.Errorf("message of kind %d from unknown node %d", m.Kind, m.From)
	}
	s.announceStall(m)
	s.markRecipients(m)
	if err := s.dispatchMessage(now, m); err != nil {
		return fmt.Errorf("message of kind %d from node %d: %w", m.Kind, m.From, err)
	}
	return nil
}

// Tick runs timers, seals and sends batches, and truncates. After an error the node must stop.
func (s *Server) Tick(now txn.Time) error {
	s.reportPromises(now)
	s.tickEraSchedule(now)
	shouldTruncate := now.HasReachedMultiple(s.truncatedAt, truncationInterval)
	var excessIndexes []uint64
	if shouldTruncate {
		s.truncatedAt, excessIndexes = now, s.store.FindExcessIndexes()
	}
	for i, r := range s.replicas {
		if !s.tryStartTick(now, i) && !shouldTruncate && r.repair == nil {
			continue
		}
		err := r.tick(now)
		if err == nil && shouldTruncate {
			err = r.truncateLog(now, excessIndexes[i])
		}
		if err != nil {
			return fmt.Errorf("log of stream %v: %w", r.stream, err)
		}
		s.tickRepair(now, r)
		if shouldTruncate && r.holdsPersonal(s.region) {
			r.purgePersonalSections(now, s.config.Retention.MaxPersonalAge)
		}
	}
	s.tickSpools(now)
	return nil
}

// GetNextDeadline returns the time at which Tick next has work. It may be in the past.
func (s *Server) GetNextDeadline() txn.Time {
	deadline := min(s.truncatedAt.GetNextMultiple(truncationInterval), s.promisesReportedAt.GetNextMultiple(promiseReportInterval))
	for _, r := range s.replicas {
		deadline = min(deadline, r.getNextDeadline())
	}
	for _, p := range s.spools {
		if p.subscriber != nil {
			deadline = min(deadline, p.subscriber.GetNextDeadline())
		}
	}
	return deadline
}

// TakeJob returns the next write job, or nil if there is none or the last one is unfinished.
func (s *Server) TakeJob(now txn.Time) *raftlog.Job {
	job := s.store.TakeJob(now)
	s.samplePurgeProgress(now)
	return job
}

// FinishJob reports that job has succeeded. If a job fails, the node must stop.
func (s *Server) FinishJob(job *raftlog.Job) { s.store.FinishJob(job) }

// ReplicaStatus describes one group's replica on this node.
type ReplicaStatus struct {
	raftlog.GroupStatus
	Stream txn.Stream
	// IsMirror is false for a home log and for a cross-region group.
	IsMirror, IsCrossRegion bool
	// IsForked is set on the leader of a mirror whose source does not continue its hash chain.
	IsForked bool
	// The replica holds the committed batches from FirstSequence through LastSequence.
	FirstSequence, LastSequence uint64
	// Seal is the seal of batch LastSequence.
	Seal txn.Seal
	// AppendedSeal is batchlog.Log.GetHighestAppendedSeal.
	AppendedSeal txn.Seal
	// GapDuration is batchlog.Log.MeasureGap.
	GapDuration time.Duration
	// AwaitedPeers is raftlog.Group.ListAwaitedPeers.
	AwaitedPeers []txn.NodeID
}

// Status describes a Server for metrics.
type Status struct {
	raftlog.StoreStatus
	Replicas []ReplicaStatus
}

// IsRejoining reports whether the replica does not vote yet, or not for every peer. One of a cross-region
// group counts only if includesCrossRegion is set.
func (r *ReplicaStatus) IsRejoining(includesCrossRegion bool) bool {
	return (r.Phase != raftlog.PhaseActive || len(r.AwaitedPeers) > 0) && (includesCrossRegion || !r.IsCrossRegion)
}

// CountRejoiningReplicas returns the number of replicas for which IsRejoining holds.
func (s Status) CountRejoiningReplicas(includesCrossRegion bool) int {
	count := 0
	for _, replica := range s.Replicas {
		if replica.IsRejoining(includesCrossRegion) {
			count++
		}
	}
	return count
}

// CountForkedMirrors returns the replicas with IsForked.
func (s Status) CountForkedMirrors() int {
	count := 0
	for _, replica := range s.Replicas {
		if replica.IsForked {
			count++
		}
	}
	return count
}

// GetStatus returns the server's status.
func (s *Server) GetStatus() Status {
	status := Status{StoreStatus: s.store.GetStatus()}
	for _, r := range s.replicas {
		source := r.log.GetSourceState()
		status.Replicas = append(status.Replicas, ReplicaStatus{
			GroupStatus: r.log.GetGroupStatus(), Stream: r.stream, IsMirror: r.mirror != nil, IsCrossRegion: r.isCrossRegion,
			IsForked: r.mirror != nil && r.mirror.IsForked(), AwaitedPeers: r.log.ListAwaitedPeers(), AppendedSeal: r.log.GetHighestAppendedSeal(),
			FirstSequence: source.FirstSequence, LastSequence: source.LastSequence, Seal: r.log.GetTail().Seal, GapDuration: r.log.MeasureGap(),
		})
	}
	return status
}
