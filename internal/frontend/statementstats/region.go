package statementstats

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

const (
	// ProcessIDsPerNode is the size of each node's range of process IDs, which makes them unique in a region.
	ProcessIDsPerNode = 1 << 20
	// A node that has answered none of sendCount requests, resendInterval apart, is silent.
	sendCount, resendInterval = 4, 250 * time.Millisecond
	deadlinePollInterval      = 5 * time.Millisecond
	// maxWaitingRequestCount bounds the requests that wait for Run. Further ones are dropped, and resent.
	maxWaitingRequestCount = 256
	// maxRememberedRequestCount bounds the IDs by which a node recognizes a request that was resent.
	maxRememberedRequestCount = 4096
)

// envelope is a StatisticsRequest or a StatisticsReply. Its payload is id, and then content, which is JSON. A reply may have
// megabytes, so it is not decoded on the transport's goroutine.
type envelope struct {
	from    txn.NodeID
	id      uint64
	content []byte
}

const idLength = 8

// Region passes requests for statistics to the gateways of a region, and answers theirs. It is safe for concurrent use.
type Region struct {
	location placement.Location
	topology *placement.Topology
	send     message.Sender
	requests chan envelope
	// replies maps the ID of each request in progress to a chan envelope.
	replies sync.Map
}

// NewRegion returns the Region of self.
func NewRegion(self txn.NodeID, topology *placement.Topology, send message.Sender) *Region {
	return &Region{location: topology.GetLocation(self), topology: topology, send: send, requests: make(chan envelope, maxWaitingRequestCount)}
}

// GetProcessIDBase returns the start of this node's range of process IDs.
func (r *Region) GetProcessIDBase() uint32 {
	return uint32(r.location.GetRank()) * ProcessIDsPerNode
}

// Run replies to requests with the results of answer, until ctx ends. It passes a request with an effect to answer only once.
func (r *Region) Run(ctx context.Context, answer func(pgcatalog.StatisticsRequest) pgcatalog.StatisticsReply) error {
	var appliedIDs []uint64
	for {
		select {
		case <-ctx.Done():
			return nil
		case received := <-r.requests:
			var request pgcatalog.StatisticsRequest
			var reply pgcatalog.StatisticsReply
			switch {
			case json.Unmarshal(received.content, &request) != nil:
				continue
			case !request.HasEffect():
				reply = answer(request)
			case !slices.Contains(appliedIDs, received.id):
				appliedIDs = append(appliedIDs[max(len(appliedIDs)-maxRememberedRequestCount, 0):], received.id)
				answer(request)
			}
			r.sendEnvelope(received.from, message.StatisticsReply, received.id, reply)
		}
	}
}

func (r *Region) sendEnvelope(to txn.NodeID, kind message.Kind, id uint64, content any) {
	// Only a number that is not finite fails to encode, and the node then appears silent.
	if encoded, err := json.Marshal(content); err == nil {
		r.send(message.Message{To: to, Kind: kind, Public: append(binary.BigEndian.AppendUint64(nil, id), encoded...)})
	}
}

// Receive handles a StatisticsRequest or a StatisticsReply without blocking. An error means that m is malformed.
func (r *Region) Receive(m message.Message) error {
	if len(m.Public) < idLength {
		return io.ErrUnexpectedEOF
	}
	received, queue := envelope{m.From, binary.BigEndian.Uint64(m.Public), slices.Clone(m.Public[idLength:])}, r.requests
	if m.Kind == message.StatisticsReply {
		waiting, _ := r.replies.Load(received.id)
		queue, _ = waiting.(chan envelope)
	}
	select {
	case queue <- received:
	default:
	}
	return nil
}

// Ask returns the merged replies of the nodes that request concerns. It returns the error of checkDeadline, which it calls while it waits.
func (r *Region) Ask(request pgcatalog.StatisticsRequest, checkDeadline func() error) (merged pgcatalog.StatisticsReply, _ error) {
	awaited := r.topology.ListRegionNodes(r.location.Region)
	if rank := int(request.ProcessID / ProcessIDsPerNode); request.ProcessID != 0 {
		awaited = slices.DeleteFunc(awaited, func(node txn.NodeID) bool { return r.topology.GetLocation(node).GetRank() != rank })
	}
	id, replies := rand.Uint64(), make(chan envelope, len(awaited))
	r.replies.Store(id, replies)
	defer r.replies.Delete(id)
	ticker := time.NewTicker(deadlinePollInterval)
	defer ticker.Stop()
	for round := 0; round < sendCount && len(awaited) > 0; round++ {
		for _, node := range awaited {
			r.sendEnvelope(node, message.StatisticsRequest, id, request)
		}
		for timeout := time.After(resendInterval); timeout != nil && len(awaited) > 0; {
			select {
			case <-timeout:
				timeout = nil
			case <-ticker.C:
				if err := checkDeadline(); err != nil {
					return pgcatalog.StatisticsReply{}, err
				}
			case received := <-replies:
				var reply pgcatalog.StatisticsReply
				if index := slices.Index(awaited, received.from); index >= 0 && json.Unmarshal(received.content, &reply) == nil {
					awaited = slices.Delete(awaited, index, index+1)
					merged.Sessions = append(merged.Sessions, reply.Sessions...)
					merged.Statements = mergeStatements(append(merged.Statements, reply.Statements...))
				}
			}
		}
	}
	slices.SortFunc(merged.Sessions, func(a, b pgcatalog.SessionActivity) int { return cmp.Compare(a.ProcessID, b.ProcessID) })
	merged.SilentNodeCount = len(awaited)
	return merged, nil
}

// maxRegionStatementCount is the default of PostgreSQL's pg_stat_statements.max.
const maxRegionStatementCount = 5000

// mergeStatements returns the sums for each role and text, by descending total time.
func mergeStatements(statements []pgcatalog.StatementStatistics) []pgcatalog.StatementStatistics {
	getKey := func(s *pgcatalog.StatementStatistics) statementKey { return statementKey{s.Role, s.QueryID} }
	statements = mergeByKey(statements, getKey, func(sum, s *pgcatalog.StatementStatistics) {
		sum.Add(s.Executions)
		sum.ErrorCount, sum.RetryCount = sum.ErrorCount+s.ErrorCount, sum.RetryCount+s.RetryCount
	})
	slices.SortFunc(statements, func(a, b pgcatalog.StatementStatistics) int { return cmp.Compare(b.TotalTime, a.TotalTime) })
	return statements[:min(len(statements), maxRegionStatementCount)]
}
