// Package readclient makes the requests that a gateway's reads send to other nodes of the region:
// read indexes from the logs, and rows or results from their owners. It shares no lock with the executor, so a
// read never queues behind a batch of transactions just to send or receive a message.
package readclient

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/cadence"
	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/exec/txnstatus"
)

// TickInterval is how often Tick must be called.
const TickInterval = 10 * time.Millisecond

// readTimeout is how long a read waits for another node, which answers even a waiting read sooner.
const readTimeout = 500 * time.Millisecond

// Client is a state machine with no goroutines or clock. Its methods are safe for concurrent use.
// Callbacks run inside them, and must neither block nor call back.
type Client struct {
	// Cadence spaces the rounds for read indexes. It may be nil, and must be set before the first call.
	Cadence *cadence.Controller

	self     txn.NodeID
	topology *placement.Topology
	location placement.Location
	send     message.Sender

	// lastRound is the number of the newest read index round. It is raised under mutex.
	lastRound                                             atomic.Uint64
	sentBatchCount, hedgeCount, probeCount, mismatchCount atomic.Uint64
	isOverloaded                                          atomic.Bool

	mutex sync.Mutex
	// outgoing is sent once mutex is released, because a message to this node may be answered inside send.
	outgoing   []message.Message
	rounds     [roundKindCount]indexRounds
	delegation delegation
	// reads holds the unanswered reads by ID. readsSentAt holds the send times of the IDs up to
	// lastReadID that have not expired, oldest first.
	reads       map[uint64]pendingRead
	readsSentAt []txn.Time
	lastReadID  uint64
	// batches waits for Flush.
	batches          []*readBatch
	deferredBatches  []*readBatch
	statementsSentAt txn.Time
	hedger           hedger

	// peers is indexed by node ID, and is nil outside the region.
	peers []*peer
	// watchedSets is the sets with an open round of probes or an avoided member.
	watchedSets []*replicaSet
	// now is that of the last Step or Tick, and checkedAt that of the last checkDeadlinesLocked.
	now, tickedAt, checkedAt txn.Time
	// suspicionCount counts the rounds that suspectNodeLocked has started since tickedAt.
	suspicionCount int

	// statusRequests holds the receivers of RequestStatus by request ID.
	statusRequests map[uint64]func(txnstatus.Answer)
	lastStatusID   uint64
}

type pendingRead struct {
	node         txn.NodeID
	isDirect     bool
	excludedNode txn.NodeID
	batch        *readBatch
	// One of these is set.
	done          func(shard.ReadResult)
	statementDone func(StatementResult)
}

// New returns the client of node self. Request numbers start at values from random, so that no reply
// to an earlier boot matches one.
func New(self txn.NodeID, topology *placement.Topology, send message.Sender, random *rand.Rand) *Client {
	c := &Client{
		self: self, topology: topology, location: topology.GetLocation(self), send: send,
		peers: newPeers(topology, topology.GetLocation(self).Region), hedger: hedger{latencies: latency.NewWindow(hedgeSampleCount)},
		reads: map[uint64]pendingRead{}, lastReadID: random.Uint64(), delegation: delegation{node: selectDelegate(topology, self)},
	}
	c.statusRequests, c.lastStatusID = map[uint64]func(txnstatus.Answer){}, c.lastReadID
	c.rounds[ownHomeRounds] = newIndexRounds(topology, c.location, txn.NewHomeSet(c.location.Region))
	c.rounds[anyHomeRounds] = newIndexRounds(topology, c.location, topology.GetHomes().With(txn.Global))
	// Marks are compared with round numbers, which therefore must not wrap.
	c.lastRound.Store(1 + random.Uint64()>>1)
	return c
}

func (c *Client) unlockAndSend() {
	const typicalMessageCount = 2 // a constant capacity keeps messages off the heap
	messages := append(make([]message.Message, 0, typicalMessageCount), c.outgoing...)
	clear(c.outgoing)
	c.outgoing = c.outgoing[:0]
	c.mutex.Unlock()
	for _, m := range messages {
		c.send(m)
	}
}

func (c *Client) completeReadLocked(id uint64, sender txn.NodeID, result shard.ReadResult) {
	read, isTaken := c.takeReadLocked(id, sender, result.Status == shard.ReadFailed || result.Status == shard.ReadTooOld)
	if !isTaken {
		return
	}
	c.recordResultLocked(sender, result.Status)
	if read.done != nil {
		read.done(result)
	} else {
		read.statementDone(StatementResult{Status: StatementFailed})
	}
}

// Step handles a message whose Kind.IsForReadClient. An error means that it was malformed.
func (c *Client) Step(now txn.Time, m message.Message) error {
	c.mutex.Lock()
	defer c.unlockAndSend()
	if m.Kind == message.TransactionStatusReply {
		return c.receiveStatusLocked(m)
	}
	if !c.topology.HasNode(m.From) || c.peers[m.From] == nil {
		return fmt.Errorf("message of kind %d from node %d, which is outside this region", m.Kind, m.From)
	}
	c.now = now
	defer c.checkDeadlinesLocked(now)
	switch m.Kind {
	case message.ReadIndexReply:
		return c.receiveIndexLocked(now, m)
	case message.DelegatedIndexRequest:
		return c.serveDelegatedRequestLocked(now, m)
	case message.DelegatedIndexReply:
		return c.receiveDelegatedIndexLocked(now, m)
	case message.ReadReply:
		return shard.DecodeReadReply(m, func(id uint64, result shard.ReadResult) { c.completeReadLocked(id, m.From, result) })
	case message.StatementReply:
		return c.receiveStatementResultsLocked(m)
	default:
		return fmt.Errorf("message of kind %d is not for the read client", m.Kind)
	}
}

// checkDeadlinesLocked also runs after messages, which under load are far more frequent than ticks.
func (c *Client) checkDeadlinesLocked(now txn.Time) {
	if now.HasElapsed(c.checkedAt, time.Millisecond) {
		c.checkedAt = now
		if len(c.deferredBatches) > 0 && now.HasElapsed(c.deferredBatches[0].queuedAt, c.getMaxDeferral()) {
			c.sendDeferredBatchesLocked(now)
		}
		c.judgeProbesLocked(now)
		c.resendOverdueBatchesLocked(now)
	}
}

// Tick repeats and expires requests.
func (c *Client) Tick(now txn.Time) {
	c.mutex.Lock()
	defer c.unlockAndSend()
	c.now = now
	c.checkDeadlinesLocked(now)
	c.tickProbesLocked(now)
	if delegate := selectDelegate(c.topology, c.self); delegate != c.delegation.node {
		c.delegation = delegation{node: delegate}
	}
	for i := range c.rounds {
		c.tickIndexLocked(now, &c.rounds[i])
	}
	for ; len(c.readsSentAt) > 0 && now.HasElapsed(c.readsSentAt[0], readTimeout); c.readsSentAt = c.readsSentAt[1:] {
		id := c.lastReadID - uint64(len(c.readsSentAt)-1)
		c.completeReadLocked(id, c.reads[id].node, shard.ReadResult{Status: shard.ReadFailed})
	}
}
