// Package readclient makes the requests that a gateway's reads send to other nodes of the region:
// read indexes from the logs, and rows from the shards. It shares no lock with the executor, so a
// read never queues behind a batch of transactions just to send or receive a message.
package readclient

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/message"
	"github.com/domicile-db/domicile/internal/placement"
	"github.com/domicile-db/domicile/internal/shard"
	"github.com/domicile-db/domicile/internal/txn"
)

// TickInterval is how often Tick must be called.
const TickInterval = 10 * time.Millisecond

// readTimeout is how long a read waits for another node, which answers even a waiting read sooner.
const readTimeout = 500 * time.Millisecond

// Client is a state machine with no goroutines or clock. Its methods are safe for concurrent use.
// Callbacks run inside them, and must neither block nor call back.
type Client struct {
	topology *placement.Topology
	location placement.Location
	send     message.Sender

	mutex   sync.Mutex
	indexes indexRounds
	// reads holds the unanswered reads by ID. readsSentAt holds the send times of the IDs up to
	// lastReadID that have not expired, oldest first.
	reads       map[uint64]func(shard.ReadResult)
	readsSentAt []txn.Time
	lastReadID  uint64
}

// New returns the client of node self. Request numbers start at values from random, so that no reply
// to an earlier boot matches one.
func New(self txn.NodeID, topology *placement.Topology, send message.Sender, random *rand.Rand) *Client {
	c := &Client{
		topology: topology, location: topology.GetLocation(self), send: send,
		reads: map[uint64]func(shard.ReadResult){}, lastReadID: random.Uint64(),
	}
	c.indexes = newIndexRounds(topology, c.location, random.Uint64())
	return c
}

// Read reads the buckets of owner, a node of this region, and calls done exactly once. The
// status is shard.ReadFailed if owner does not answer.
func (c *Client) Read(now txn.Time, owner txn.NodeID, request *shard.ReadRequest, done func(shard.ReadResult)) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastReadID++
	c.reads[c.lastReadID], c.readsSentAt = done, append(c.readsSentAt, now)
	c.send(shard.EncodeReadRequest(owner, c.lastReadID, request))
}

func (c *Client) completeReadLocked(id uint64, result shard.ReadResult) {
	if done := c.reads[id]; done != nil {
		delete(c.reads, id)
		done(result)
	}
}

// Step handles a message whose Kind.IsForReadClient. An error means that it was malformed.
func (c *Client) Step(now txn.Time, m message.Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch m.Kind {
	case message.ReadIndexReply:
		return c.receiveIndexLocked(now, m)
	case message.ReadReply:
		id, result, err := shard.DecodeReadReply(m)
		if err == nil {
			c.completeReadLocked(id, result)
		}
		return err
	default:
		return fmt.Errorf("message of kind %d is not for the read client", m.Kind)
	}
}

// Tick repeats and expires requests.
func (c *Client) Tick(now txn.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.tickIndexLocked(now)
	for ; len(c.readsSentAt) > 0 && now.HasElapsed(c.readsSentAt[0], readTimeout); c.readsSentAt = c.readsSentAt[1:] {
		c.completeReadLocked(c.lastReadID-uint64(len(c.readsSentAt)-1), shard.ReadResult{Status: shard.ReadFailed})
	}
}
