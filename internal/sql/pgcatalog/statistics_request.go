package pgcatalog

import (
	"encoding/json"
	"math"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The names of the eval.GatewayCalls behind the statistics views. StatisticsFunction takes a StatisticsRequest and returns a
// StatisticsReply, both as JSON.
const (
	StatisticsFunction = "pg_stat_statements or pg_stat_activity"
	ProcessIDFunction  = "pg_backend_pid"
)

// StatisticsAction is what a StatisticsRequest asks of the region's gateways.
type StatisticsAction uint8

// The actions. Their numbers, and the JSON of the types below, are part of the program format.
const (
	ListStatements StatisticsAction = iota
	ListSessions
	ResetStatements
	CancelSession
	TerminateSession
)

// StatisticsRequest selects the sessions by ProcessID, and the statements by Role and QueryID. A zero field selects all.
type StatisticsRequest struct {
	Action    StatisticsAction
	ProcessID uint32 `json:",omitzero"`
	Role      string `json:",omitzero"`
	QueryID   int64  `json:",omitzero"`
}

// HasEffect reports whether r changes a gateway. Its reply is then empty.
func (r StatisticsRequest) HasEffect() bool { return r.Action >= ResetStatements }

// StatisticsReply is the answer of one gateway, or of a region.
type StatisticsReply struct {
	Statements      []StatementStatistics `json:",omitempty"`
	Sessions        []SessionActivity     `json:",omitempty"`
	SilentNodeCount int                   `json:",omitzero"`
}

// Executions summarizes the executions of a statement.
type Executions struct {
	CallCount, RowCount         uint64
	TotalTime, MinTime, MaxTime time.Duration
	// SquareSum is the sum of the squared times, in square nanoseconds.
	SquareSum float64
}

// NewExecution returns the summary of one execution.
func NewExecution(duration time.Duration, rowCount uint64) Executions {
	return Executions{1, rowCount, duration, duration, duration, float64(duration) * float64(duration)}
}

// Add includes other in e.
func (e *Executions) Add(other Executions) {
	if e.CallCount == 0 || other.CallCount > 0 && other.MinTime < e.MinTime {
		e.MinTime = other.MinTime
	}
	e.CallCount, e.RowCount, e.TotalTime = e.CallCount+other.CallCount, e.RowCount+other.RowCount, e.TotalTime+other.TotalTime
	e.MaxTime, e.SquareSum = max(e.MaxTime, other.MaxTime), e.SquareSum+other.SquareSum
}

// computeMoments returns the mean and the standard deviation of the times, in nanoseconds.
func (e *Executions) computeMoments() (mean, deviation float64) {
	count := float64(max(e.CallCount, 1))
	mean = float64(e.TotalTime) / count
	return mean, math.Sqrt(max(e.SquareSum/count-float64(mean*mean), 0))
}

// StatementStatistics is a row of pg_stat_statements.
type StatementStatistics struct {
	Role    string
	QueryID int64
	Text    string
	Executions
	ErrorCount, RetryCount uint64
}

// SessionActivity is a row of pg_stat_activity. Its times are in microseconds since 1970, or 0 for NULL.
type SessionActivity struct {
	ProcessID                                               uint32
	User, ApplicationName, ClientAddress, State, Text       string
	ClientPort                                              uint16
	QueryID                                                 int64
	BackendStart, TransactionStart, QueryStart, StateChange int64
}

// askRegion sends request to the gateways. A replay takes the reply from the memo. It warns about silent nodes if request
// concerns them all, and fails with 55R01 if it concerns one. The reply may lack what projection does not read.
func askRegion(c *eval.Context, request StatisticsRequest, projection replyProjection) (reply StatisticsReply, err error) {
	if request.HasEffect() && c.Mode == eval.Reconnaissance {
		// Such a run may have guessed the rows that select the target, and the effect cannot be undone.
		return reply, sqlerr.NewUnsupported("signaling a session or resetting statistics in a transaction that writes")
	}
	argument := value.NewText(string(getResult(json.Marshal(request))))
	reduceResult := func(encoded value.Value) value.Value {
		var whole StatisticsReply
		return value.NewText(string(getResult(json.Marshal(projection.projectReply(getResult(&whole, json.Unmarshal([]byte(encoded.GetText()), &whole)))))))
	}
	encoded, err := c.CallGateway(eval.GatewayCall{Function: StatisticsFunction, Arguments: []value.Value{argument}, ReduceResult: reduceResult})
	if err == nil {
		err = json.Unmarshal([]byte(encoded.GetText()), &reply)
	}
	switch region := c.GetHomeName(c.Home); {
	case err != nil || reply.SilentNodeCount == 0:
	case request.ProcessID != 0:
		err = sqlerr.New(sqlerr.HomeUnavailable, "the node of %q that has PID %d does not answer", region, request.ProcessID)
	default:
		c.AddNotice(sqlerr.New(sqlerr.Warning, "%d of the nodes of %q did not answer, and their statistics are not included", reply.SilentNodeCount, region))
	}
	return reply, err
}
