package clusterid

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/membership"
)

const (
	// callTimeout covers a TLS handshake and a call over links that are several seconds slow.
	callTimeout = 20 * time.Second
	// A peer is called again until it has the same ID. A peer that starts or changes its ID calls at once.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	// regionalQuorumDelay is how long after its start an empty disk waits for a majority of all nodes.
	regionalQuorumDelay = 500 * time.Millisecond
	// problemLogInterval outlasts the differences between IDs at a first start.
	problemLogInterval = 10 * time.Second
)

// ErrForeignDisk reports that a majority of the nodes has another ID than this one's data directory, or that
// one of its subdirectories has.
var ErrForeignDisk = errors.New("the data directory belongs to another cluster")

// Config holds the parameters of an Agent.
type Config struct {
	Self          membership.Member
	Peers         []Peer
	DataDirectory string
	// Subdirectories lists the existing directories of logs and rows in DataDirectory.
	Subdirectories []string
	// Layout describes the settings of the cluster file that assign numbers to homes, partitions and nodes.
	Layout string
	// ReadFingerprints returns hashes of the data in DataDirectory that no other cluster has, or none if it
	// holds no data. It is called only if DataDirectory has no ID.
	ReadFingerprints func() ([]uint64, error)
	// HasData reports whether DataDirectory may have logs or rows.
	HasData func() bool
	// SetIDs receives the ClusterID and ConnectionID of transport.Routes, and each later pair, once it is durable.
	SetIDs func(clusterID, connectionID transport.ClusterID)
	// NewTLSConfig is membership.Coordinator.NewTLSConfig. AnswerTLSConfig must accept the certificate of
	// every node, since a node needs the ID before it can join. Both are nil without TLS.
	NewTLSConfig    func(membership.Member) *tls.Config
	AnswerTLSConfig *tls.Config
	Logger          *slog.Logger
}

// Agent keeps the ID of one process. Its methods are goroutine-safe.
type Agent struct {
	callSlots callSlots
	config    Config
	// wakeups has a channel for each peer, which ends the wait before its next call.
	wakeups map[membership.MemberKey]chan struct{}
	// Shared is closed once a peer has been seen with the same ID.
	Shared      chan struct{}
	closeShared func()
	// failures passes the first error of updateSurvey to Run.
	failures chan error

	mutex  sync.Mutex
	survey survey
	// stampIDs is storedRecord.StampIDs. The slice is replaced, never modified.
	stampIDs []transport.ClusterID
}

// Open reads or creates the ID in config.DataDirectory.
func Open(config Config) (*Agent, error) {
	own, err := loadRecord(config.DataDirectory, config.ReadFingerprints)
	if err == nil {
		// This also repairs a corrupt copy, and syncs a rename that the previous process did not.
		err = saveRecord(config.DataDirectory, own)
	}
	if err == nil && own.StampIDs == nil {
		own.StampIDs = []transport.ClusterID{own.ID}
		if err = stampEarlierSubdirectories(config.Subdirectories, own.ID); err == nil {
			err = saveRecord(config.DataDirectory, own)
		}
	}
	if err != nil {
		return nil, err
	}
	a := &Agent{
		config: config, wakeups: map[membership.MemberKey]chan struct{}{}, Shared: make(chan struct{}), failures: make(chan error, 1),
		survey: newSurvey(config.Self, config.Peers, own.record, config.Layout), stampIDs: own.StampIDs,
	}
	a.survey.generations, a.survey.hasData = own.GenerationState, config.HasData
	a.publishIDs()
	a.callSlots = newCallSlots(config.Peers)
	a.closeShared = sync.OnceFunc(func() { close(a.Shared) })
	for _, peer := range config.Peers {
		a.wakeups[peer.GetKey()] = make(chan struct{}, 1)
	}
	return a, nil
}

func (a *Agent) publishIDs() {
	s := &a.survey
	a.config.SetIDs(deriveConnectionID(s.own.ID, s.layout, nil), deriveConnectionID(s.own.ID, s.layout, s.generations.Current))
}

// Run compares IDs with the peers until ctx ends. After an error, such as ErrForeignDisk, the process must stop.
func (a *Agent) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, peer := range a.config.Peers {
		group.Go(func() error { return a.pollPeer(ctx, peer) })
	}
	group.Go(func() error { return a.runTimers(ctx) })
	return group.Wait()
}

func (a *Agent) runTimers(ctx context.Context) (err error) {
	quorumTimer, logTicker := time.After(regionalQuorumDelay), time.Tick(problemLogInterval)
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case err = <-a.failures:
		case <-quorumTimer:
			err = a.updateSurvey(func(s *survey) { s.allowsRegionalQuorum = true })
		case <-logTicker:
			a.logProblem()
		}
	}
	return err
}

func (a *Agent) pollPeer(ctx context.Context, peer Peer) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		releaseSlot := a.callSlots.acquire(peer)
		callerID, received, callErr := a.callPeer(ctx, peer)
		releaseSlot()
		var retry <-chan time.Time
		err := a.updateSurvey(func(s *survey) {
			s.storeReply(peer.GetKey(), callerID, received)
			s.callErrors[peer.GetKey()] = callErr
			if !s.hasOwnID(peer) {
				retry = time.After(delay)
			}
		})
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-a.wakeups[peer.GetKey()]:
		case <-retry:
		}
	}
}

// callPeer returns the ID with which it called peer, and the reply, which is nil if the call failed.
func (a *Agent) callPeer(ctx context.Context, peer Peer) (transport.ClusterID, *reply, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var tlsConfig *tls.Config
	if a.config.NewTLSConfig != nil {
		tlsConfig = a.config.NewTLSConfig(peer.Member)
	}
	a.mutex.Lock()
	preamble := transport.Preamble{Source: a.config.Self.ID, Destination: peer.ID, ClusterID: a.survey.own.ID, IsClusterIDCall: true}
	sent := request{Generations: a.survey.generations.Current}
	a.mutex.Unlock()
	var received reply
	if err := transport.Call(ctx, peer.PeerAddress, preamble, tlsConfig, sent, &received); err != nil {
		return preamble.ClusterID, nil, err
	}
	return preamble.ClusterID, &received, nil
}

// ServeCall answers a connection whose preamble has IsClusterIDCall.
func (a *Agent) ServeCall(connection net.Conn, preamble transport.Preamble) {
	if preamble.Destination != a.config.Self.ID || connection.SetDeadline(time.Now().Add(callTimeout)) != nil {
		return
	}
	transport.AnswerCall(connection, a.config.AnswerTLSConfig, func(received request) *reply {
		_ = a.updateSurvey(func(s *survey) { // Run returns the error
			if preamble.ClusterID == s.own.ID {
				s.mergeGenerations(membership.GenerationState{Current: received.Generations})
			}
		})
		a.mutex.Lock()
		defer a.mutex.Unlock()
		for key := range a.wakeups {
			// Two processes with different layouts would wake each other without end.
			if _, hasOtherLayout := a.survey.otherLayouts[key]; key.ID == preamble.Source && !hasOtherLayout && a.survey.answers[key].ID != preamble.ClusterID {
				a.wakePoller(key)
			}
		}
		return a.survey.buildReply(preamble.ClusterID)
	})
}

// NoteRefusedConnection exchanges generations with the process source, which has dialed with another connection ID.
func (a *Agent) NoteRefusedConnection(source txn.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, peer := range a.config.Peers {
		// The poller of a peer that has answered with another ID or layout has a timer.
		if peer.ID == source && (a.survey.hasOwnID(peer) || a.survey.callErrors[peer.GetKey()] != nil) {
			a.wakePoller(peer.GetKey())
		}
	}
}

func (a *Agent) wakePoller(peer membership.MemberKey) {
	select {
	case a.wakeups[peer] <- struct{}{}:
	default:
	}
}

// updateSurvey applies change, and then stores and announces the record that follows from it.
func (a *Agent) updateSurvey(change func(*survey)) (err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer func() {
		if err != nil && len(a.failures) == 0 {
			a.failures <- err
		}
	}()
	s, previous, previousGenerations := &a.survey, a.survey.own, a.survey.generations
	change(s)
	s.updateRecord()
	hasNewConnectionID := s.own.ID != previous.ID || !maps.Equal(s.generations.Current, previousGenerations.Current)
	if hasNewConnectionID || len(s.own.Fingerprints) != len(previous.Fingerprints) || !slices.Equal(s.generations.Prepared, previousGenerations.Prepared) {
		stored := storedRecord{record: s.own, StampIDs: slices.Compact(append(slices.Clone(a.stampIDs), s.own.ID)), GenerationState: s.generations}
		if err := saveRecord(a.config.DataDirectory, stored); err != nil {
			s.own, s.generations = previous, previousGenerations
			return err
		}
		a.stampIDs = stored.StampIDs
	}
	if err := a.checkAbandoned(); err != nil {
		return err
	}
	if hasNewConnectionID {
		a.config.Logger.Info("adopted a cluster ID", "cluster_id", s.own.ID, "generations", s.generations.Current)
		a.publishIDs()
		for _, peer := range s.peers {
			a.wakePoller(peer.GetKey())
		}
	}
	if majority := s.findForeignMajority(); majority != nil {
		return fmt.Errorf("%w: %s has cluster ID %s, and %s; start this node on its own data directory, or on an empty one",
			ErrForeignDisk, a.config.DataDirectory, s.own.ID, majority)
	}
	if slices.ContainsFunc(s.peers, s.hasOwnID) {
		a.closeShared()
	}
	return s.checkLayout()
}

// AdoptSoleID is an operator's decision that the running nodes are what remains of the cluster. An empty disk
// adopts their ID without a quorum, unless they have several.
func (a *Agent) AdoptSoleID() error {
	return a.updateSurvey(func(s *survey) {
		if groups := s.groupUnrelatedPeers(); s.own.IsProvisional && len(groups) == 1 {
			// A disk with an ID counts as abandoned by the generations that it lacks.
			s.mergeAnsweredGenerations(groups[0].record.ID)
			s.own = groups[0].record
		}
	})
}

// FormatID returns the ID of the process, or "" while its empty disk has not adopted one.
func (a *Agent) FormatID() string {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.survey.own.IsProvisional {
		return ""
	}
	return a.survey.own.ID.String()
}

// GetInitialVersion returns the cluster version with which the cluster was created, or 0 if that is unknown.
func (a *Agent) GetInitialVersion() clusterversion.Version {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.survey.own.InitialVersion
}

// CheckAccepted returns an error if the process has no ID yet, or if peers answer only with other IDs.
func (a *Agent) CheckAccepted() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if slices.ContainsFunc(a.survey.peers, a.survey.hasOwnID) {
		return nil
	}
	return a.survey.findProblem()
}

func (a *Agent) logProblem() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if problem := a.survey.findProblem(); problem != nil {
		a.config.Logger.Warn("nodes with different cluster IDs refuse each other's connections", "cause", problem)
	}
}
