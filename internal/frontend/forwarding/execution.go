package forwarding

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// These bound the time and the memory of a statement. It also ends at the first poll of its Interrupt, which comes
// after eval.InterruptInterval steps.
const (
	maxReadBytes   = 128 << 10
	maxResultBytes = 64 << 10
	// maxKeyCount bounds the keys that pages may examine, deleted ones included.
	maxKeyCount = 2048
	// A scan's pages grow from firstPageRowCount, so that a small LIMIT reads little.
	firstPageRowCount, maxPageRowCount = 16, 256
)

// errStopped ends a statement that its gateway must run. SQL cannot catch it.
var errStopped = errors.New("the owner does not run this statement")

func stopStatement() error { return errStopped }

// execution runs statements one after another. It is their workspace.PersonalSource, and never waits for a log.
type execution struct {
	server *Server
	store  boundedStore
	rows   codec.Writer
	// request is a field so that a point read does not allocate it.
	request shard.ReadRequest
	statementState
}

type statementState struct {
	snapshot *readclient.Snapshot
	global   *globallog.Snapshot
	// status is the reason for errStopped.
	status              readclient.StatementStatus
	newest              txn.Position
	values              shard.PersonalIndex
	keyCount, byteCount int
}

// boundedStore stops a statement that needs as much memory as its session would draw from the node's budget.
type boundedStore struct{ workspace.Resolver }

// ReportMemory implements kv.Store.
func (*boundedStore) ReportMemory(byteCount int) error {
	if byteCount >= maxResultBytes {
		return errStopped
	}
	return nil
}

// runStatement returns a result whose Rows are valid until the next call.
func (x *execution) runStatement(request *readclient.StatementRequest) readclient.StatementResult {
	config := &x.server.config
	catalog, global := config.FindEra(request.Snapshot.Era)
	if catalog == nil {
		return readclient.StatementResult{Status: readclient.StatementBlocked}
	}
	if request.Snapshot.IsLowerBound {
		frontier := config.Shards.GetFrontier(request.Snapshot.Home)
		if frontier.Era == request.Snapshot.Era && request.Snapshot.Barrier.Less(frontier) {
			request.Snapshot.Position, request.Snapshot.Barrier = frontier.GetLastPosition(), frontier
		}
	}
	x.statementState = statementState{snapshot: &request.Snapshot, global: global}
	x.store.Resolver, x.rows = *workspace.NewResolver(x), x.rows[:0]
	environment := sql.Environment{Home: x.server.region, ReferenceOwner: config.NewReferenceOwner(), Interrupt: stopStatement}
	err := config.Engine.RunRemoteCall(catalog, &x.store, environment, request.Call, &x.rows)
	switch {
	case x.status != readclient.StatementServed:
		return readclient.StatementResult{Status: x.status}
	case err != nil || len(x.rows) > maxResultBytes:
		return readclient.StatementResult{Status: readclient.StatementDeclined}
	}
	return readclient.StatementResult{Newest: x.newest, Barrier: request.Snapshot.Barrier, Rows: x.rows}
}

func (x *execution) stopWithStatus(status readclient.StatementStatus) error {
	x.status = status
	return errStopped
}

func (x *execution) examineGlobal(key txn.Key) error {
	if !x.snapshot.CoversGlobal {
		return x.stopWithStatus(readclient.StatementDeclined)
	}
	x.newest = txn.MaxPosition(x.newest, x.global.GetModifiedAt(key.GetRelation()))
	return nil
}

// isReadable reports whether this node has all rows of span at the snapshot. No answer relies on the gateway's analysis
// of the statement.
func (x *execution) isReadable(span txn.Span) bool {
	bucket, hasBucket := span.GetBucket()
	config := &x.server.config
	return (hasBucket || span.End == nil) && span.Start.GetHome() == x.snapshot.Home && config.Topology.GetBucketOwner(config.Self, bucket) == config.Self
}

func (x *execution) readPage(span txn.Span, flags kv.Flags, limit int) (shard.ReadResult, error) {
	x.request = shard.ReadRequest{
		Span: span, Position: x.snapshot.Position, Mode: shard.ReadWithoutWaiting, Limit: limit,
		IsReverse: flags&kv.Reverse != 0, WithPersonal: flags&kv.WithPersonal != 0 && x.snapshot.Home == x.server.region,
	}
	if x.request.WithPersonal {
		x.request.Barrier = x.snapshot.Barrier
	}
	x.keyCount += limit
	if x.keyCount > maxKeyCount || !x.isReadable(span) || x.request.WithPersonal && !x.snapshot.CoversErasures {
		return shard.ReadResult{}, x.stopWithStatus(readclient.StatementDeclined)
	}
	page, _ := x.server.config.Shards.TryReadOrPark(&x.request, nil)
	switch page.Status {
	case shard.ReadServed:
	case shard.ReadBehind:
		return page, x.stopWithStatus(readclient.StatementBehind)
	case shard.ReadFailed:
		return page, x.stopWithStatus(readclient.StatementFailed)
	default:
		return page, x.stopWithStatus(readclient.StatementBlocked)
	}
	x.newest = txn.MaxPosition(x.newest, page.Position)
	for i := range page.Rows {
		if x.request.WithPersonal && page.Rows[i].Personal.ListMissing(page.Rows[i].Row) != nil {
			// Another row with the same reference must not supply the value.
			return page, x.stopWithStatus(readclient.StatementDeclined)
		}
		x.values.Add(page.Rows[i].Personal)
		x.byteCount += len(page.Rows[i].Row) + len(page.Rows[i].Personal)
	}
	if x.byteCount > maxReadBytes {
		return page, x.stopWithStatus(readclient.StatementDeclined)
	}
	return page, nil
}

// Get implements workspace.Source.
func (x *execution) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if key.GetHome() == txn.Global {
		err := x.examineGlobal(key)
		if err != nil {
			return nil, err
		}
		return x.global.Get(key, flags)
	}
	page, err := x.readPage(txn.Span{Start: key}, flags, 1)
	if err != nil || len(page.Rows) == 0 {
		return nil, err
	}
	return page.Rows[0].Row, nil
}

// Scan implements workspace.Source.
func (x *execution) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	if span.Start.GetHome() == txn.Global {
		err := x.examineGlobal(span.Start)
		if err != nil {
			return err
		}
		return x.global.Scan(span, flags, visit)
	}
	for limit := firstPageRowCount; ; limit = min(4*limit, maxPageRowCount) {
		page, err := x.readPage(span, flags, limit)
		if err != nil {
			return err
		}
		for i := range page.Rows {
			proceed, err := visit(page.Rows[i].Key, page.Rows[i].Row)
			if err != nil || !proceed {
				return err
			}
		}
		if page.Resume == nil {
			return nil
		}
		span = page.GetRemainingSpan(span, flags&kv.Reverse != 0)
	}
}

// Resolve implements workspace.PersonalSource.
func (x *execution) Resolve(reference txn.Reference) ([]byte, bool) { return x.values.Find(reference) }
