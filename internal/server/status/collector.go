package status

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// A node that has answered none of requestCount requests, requestInterval apart, is Unreachable.
	requestCount    = 4
	requestInterval = 500 * time.Millisecond
	// CollectionTimeout is the longest time of Collector.CollectReports.
	CollectionTimeout = requestCount * requestInterval
	// maxWaitingRequests bounds the requests that wait for Run. Further ones are dropped.
	maxWaitingRequests = 64
)

// envelope is the JSON payload of a StatusRequest, which has no Report, and of a StatusReply.
type envelope struct {
	Version int     `json:"version"`
	Round   uint32  `json:"round"`
	Report  *Report `json:"report,omitempty"`
}

type request struct {
	from  txn.NodeID
	round uint32
}

// Collector answers the requests of other nodes, and collects their reports. It is safe for concurrent use.
type Collector struct {
	send     message.Sender
	requests chan request
	rounds   singleflight.Group

	mutex sync.Mutex
	// These describe the round in progress. completed is closed when awaited becomes empty.
	round     uint32
	awaited   map[txn.NodeID]bool
	reports   map[txn.NodeID]Report
	completed chan struct{}
}

// NewCollector returns a Collector that sends through send.
func NewCollector(send message.Sender) *Collector {
	return &Collector{send: send, requests: make(chan request, maxWaitingRequests)}
}

// Run answers requests with the results of buildReport, until ctx ends.
func (c *Collector) Run(ctx context.Context, buildReport func() Report) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case r := <-c.requests:
			c.sendEnvelope(r.from, message.StatusReply, r.round, new(buildReport()))
		}
	}
}

func (c *Collector) sendEnvelope(to txn.NodeID, kind message.Kind, round uint32, report *Report) {
	// Only a number that is not finite fails to encode, and the node then appears unreachable.
	if payload, err := json.Marshal(envelope{FormatVersion, round, report}); err == nil {
		c.send(message.Message{To: to, Kind: kind, Public: payload})
	}
}

// Receive handles a StatusRequest or a StatusReply without blocking. An error means that m is malformed.
func (c *Collector) Receive(m message.Message) error {
	var decoded envelope
	if err := json.Unmarshal(m.Public, &decoded); err != nil {
		return err
	}
	if decoded.Version != FormatVersion {
		return fmt.Errorf("status format is version %d, expected %d", decoded.Version, FormatVersion)
	}
	if m.Kind == message.StatusRequest {
		select {
		case c.requests <- request{m.From, decoded.Round}:
		default:
		}
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if decoded.Round == c.round && c.awaited[m.From] && decoded.Report != nil {
		c.reports[m.From] = *decoded.Report
		if delete(c.awaited, m.From); len(c.awaited) == 0 {
			close(c.completed)
		}
	}
	return nil
}

// CollectReports returns the reports of those of nodes that answer in time. Concurrent calls share one round,
// so they must not modify the result.
func (c *Collector) CollectReports(nodes []txn.NodeID) map[txn.NodeID]Report {
	reports, _, _ := c.rounds.Do("", func() (any, error) { return c.runRound(nodes), nil })
	return reports.(map[txn.NodeID]Report)
}

func (c *Collector) runRound(nodes []txn.NodeID) map[txn.NodeID]Report {
	round, awaited, reports, completed := rand.Uint32(), map[txn.NodeID]bool{}, map[txn.NodeID]Report{}, make(chan struct{})
	for _, node := range nodes {
		awaited[node] = true
	}
	c.mutex.Lock()
	c.round, c.awaited, c.reports, c.completed = round, awaited, reports, completed
	c.mutex.Unlock()
	for range requestCount {
		for _, node := range nodes {
			c.mutex.Lock()
			isAwaited := awaited[node]
			c.mutex.Unlock()
			if isAwaited {
				c.sendEnvelope(node, message.StatusRequest, round, nil)
			}
		}
		select {
		case <-completed:
			return reports
		case <-time.After(requestInterval):
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.awaited = nil
	return reports
}
