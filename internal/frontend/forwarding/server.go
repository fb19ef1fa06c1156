// Package forwarding runs read-only statements at the owner of their partition, for its own gateway and for the others of the
// region (journal/direct-reads.md).
//
// The gateway has chosen the snapshot. The owner runs only what is brief and succeeds: for an error, a pending version
// or a large result, the gateway runs the statement itself on fetched rows. So timeouts, cancellation, the memory
// budget, restarts and every error remain the gateway's.
package forwarding

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/domicile-db/domicile/internal/base/latency"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// maxJobStatementCount bounds the statements that share a reply, and maxSlowJobStatementCount those that wait for
// each other's disk reads.
const maxJobStatementCount, maxSlowJobStatementCount = 64, 4

// Shards is this node's rows, as executor.Runner reads them.
type Shards interface {
	GetBucketMaps() *placement.BucketMaps
	GetFrontier(home txn.Home) txn.Seal
	TryReadOrPark(request *shard.ReadRequest, wake func()) (result shard.ReadResult, isFinal bool)
	IsReadingDisk() bool
}

// Config is what a Server needs from its node.
type Config struct {
	Executions *ExecutionPool
	Send       message.Sender
	// Schedule arranges a later call of job, unless the node is overloaded. It never blocks.
	Schedule func(job func())
	// Now returns a monotonic time.
	Now func() time.Time
}

// Server answers messages of kind StatementRequest. Its methods are goroutine-safe.
type Server struct {
	config Config
	region txn.Home
	// While statementTime is fast, a message's first job runs on the receiving goroutine.
	statementTime latency.ReadTime
	// ServedCount counts the statements with status readclient.StatementServed, and ReturnedCount the others.
	ServedCount, ReturnedCount atomic.Uint64
}

// NewServer returns a Server.
func NewServer(config Config) *Server {
	return &Server{config: config, region: config.Executions.Topology.GetLocation(config.Executions.Self).Region}
}

// Receive handles m. An error means that it was malformed.
func (s *Server) Receive(m message.Message) error {
	if s.config.Executions.Topology.GetLocation(m.From).Region != s.region {
		return fmt.Errorf("statement of node %d, which is outside this region", m.From)
	}
	requests, err := readclient.DecodeStatementRequests(m)
	if err != nil {
		return err
	}
	ready := requests[:0]
	var behind []readclient.StatementRequest
	for _, request := range requests {
		switch snapshot := &request.Snapshot; {
		case int(snapshot.Home) >= s.config.Executions.Topology.GetHomes().Count():
			return fmt.Errorf("statement on unknown home %d", snapshot.Home)
		case s.isBehind(snapshot):
			behind = append(behind, request)
		default:
			ready = append(ready, request)
		}
	}
	s.parkRequests(m.From, behind)
	inlineCount := 0
	if s.isFast() {
		inlineCount = min(len(ready), maxJobStatementCount)
	}
	s.queueJobs(m.From, ready[inlineCount:])
	if inlineCount > 0 {
		s.runJob(m.From, ready[:inlineCount])
	}
	return nil
}

// isFast reports whether statements are brief, and do not wait for the disk.
func (s *Server) isFast() bool {
	return s.statementTime.IsFast() && !s.config.Executions.Shards.IsReadingDisk()
}

func (s *Server) isBehind(snapshot *readclient.Snapshot) bool {
	frontier := s.config.Executions.Shards.GetFrontier(snapshot.Home)
	return !frontier.Covers(snapshot.Position) || frontier.Less(snapshot.Barrier)
}

// parkRequests queues requests once the frontier has reached them, or the shard's wait has ended. Those that need the
// same frontier, as those of one read index do, share a job.
func (s *Server) parkRequests(from txn.NodeID, requests []readclient.StatementRequest) {
	for len(requests) > 0 {
		first := requests[0].Snapshot
		var group []readclient.StatementRequest
		requests = slices.DeleteFunc(requests, func(request readclient.StatementRequest) bool {
			isInGroup := request.Snapshot.Home == first.Home && GetRequiredPosition(&request.Snapshot) == GetRequiredPosition(&first)
			if isInGroup {
				group = append(group, request)
			}
			return isInGroup
		})
		AwaitPosition(s.config.Executions.Shards, first.Home, GetRequiredPosition(&first), func() { s.queueJobs(from, group) })
	}
}

// AwaitPosition calls done, which must not block, once the frontier of home has reached position or the shard's wait has ended.
func AwaitPosition(shards Shards, home txn.Home, position txn.Position, done func()) {
	// This key belongs to no relation.
	probe := shard.ReadRequest{Span: txn.Span{Start: txn.NewKey(home, 0)}, Position: position, Mode: shard.ReadGuessing, Limit: 1}
	if _, isFinal := shards.TryReadOrPark(&probe, done); isFinal {
		done()
	}
}

// GetRequiredPosition returns the position that the frontier must cover for a read at snapshot.
func GetRequiredPosition(snapshot *readclient.Snapshot) txn.Position {
	return txn.MaxPosition(snapshot.Position, snapshot.Barrier.GetLastPosition())
}

// queueJobs never blocks.
func (s *Server) queueJobs(from txn.NodeID, requests []readclient.StatementRequest) {
	statementCount := maxSlowJobStatementCount
	if s.isFast() {
		statementCount = maxJobStatementCount
	}
	for chunk := range slices.Chunk(requests, statementCount) {
		s.config.Schedule(func() { s.runJob(from, chunk) })
	}
}

// runJob answers requests in one reply.
func (s *Server) runJob(from txn.NodeID, requests []readclient.StatementRequest) {
	startedAt, count, servedCount := s.config.Now(), len(requests), 0
	x := s.config.Executions.Acquire()
	defer s.config.Executions.Release(x)
	for i := range requests {
		result := x.RunStatement(&requests[i])
		if result.Status == readclient.StatementServed {
			servedCount++
		}
		readclient.AppendStatementResult(&x.reply, requests[i].ID, &result)
	}
	s.ServedCount.Add(uint64(servedCount))
	s.ReturnedCount.Add(uint64(count - servedCount))
	s.statementTime.AddJob(s.config.Now().Sub(startedAt), count)
	data, publicBytes := slices.Concat(x.reply.Public, x.reply.Personal), len(x.reply.Public)
	if x.reply.Public, x.reply.Personal = x.reply.Public[:0], x.reply.Personal[:0]; len(data) > sql.MaxRemoteResultBytes {
		x.reply.Personal = nil
	}
	s.config.Send(message.Message{To: from, Kind: message.StatementReply, Public: data[:publicBytes:publicBytes], Personal: data[publicBytes:]})
}
