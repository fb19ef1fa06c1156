package forwarding

import (
	"sync"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// ExecutionPool supplies the Executions of one node. Its methods are goroutine-safe.
type ExecutionPool struct {
	Self     txn.NodeID
	Topology *placement.Topology
	Engine   *sql.Engine
	Shards   Shards
	// FindEra returns the catalog and the global tables of an era without waiting, or nil.
	FindEra func(txn.Era) (*catalog.Catalog, *globallog.Snapshot)

	idle sync.Pool
}

// Acquire returns an Execution for the caller alone.
func (p *ExecutionPool) Acquire() *Execution {
	if x, isPooled := p.idle.Get().(*Execution); isPooled {
		return x
	}
	x := &Execution{store: partitionStore{pool: p, region: p.Topology.GetLocation(p.Self).Region}}
	x.runner = p.Engine.NewCallRunner(&x.store, x.store.region)
	return x
}

// Release ends the use of x and of its last result.
func (p *ExecutionPool) Release(x *Execution) { p.idle.Put(x) }

// Execution runs statements one after another on this node's rows, and never waits for a log.
type Execution struct {
	runner *sql.CallRunner
	store  partitionStore
	result []byte
	// reply collects the results of a job, so that its message is allocated once.
	reply message.Message
}

// RunStatement returns a result whose Rows are valid until the next call.
func (x *Execution) RunStatement(request *readclient.StatementRequest) readclient.StatementResult {
	store := &x.store
	catalog, global := store.pool.FindEra(request.Snapshot.Era)
	if catalog == nil {
		return readclient.StatementResult{Status: readclient.StatementBlocked}
	}
	store.statementState = statementState{snapshot: &request.Snapshot, global: global}
	var err error
	x.result, err = x.runner.RunCall(catalog, request.Call, x.result[:0])
	store.values.Reset()
	clear(store.pointRows[:])
	switch {
	case store.status != readclient.StatementServed:
		return readclient.StatementResult{Status: store.status}
	case err != nil:
		return readclient.StatementResult{Status: readclient.StatementDeclined}
	}
	return readclient.StatementResult{Newest: store.newest, Rows: x.result}
}
