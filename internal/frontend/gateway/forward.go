package gateway

import (
	"cmp"
	"errors"

	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/forwarding"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// declinedSkipCount is the number of executions for which a statement that an owner has declined is not forwarded.
const declinedSkipCount = 16

// errNotForwarded means that the gateway must run the calls itself.
var errNotForwarded = errors.New("no owner has run the statement")

// NewForwardingServer returns the server for the statements that other gateways forward to this node.
func (g *Gateway) NewForwardingServer(send message.Sender, schedule func(job func())) *forwarding.Server {
	return forwarding.NewServer(forwarding.Config{
		Self: g.Self, Topology: g.Topology, Engine: g.Engine, Shards: g.Executor, NewReferenceOwner: g.newReferenceOwner,
		Send: send, Schedule: schedule, Now: g.Now,
		FindEra: func(number txn.Era) (*catalog.Catalog, *globallog.Snapshot) {
			if g.getNewestEra() < number {
				return nil, nil
			}
			era, err := g.loadDeliveredEra(number)
			if err != nil {
				return nil, nil
			}
			return era.catalog, era.global
		},
	})
}

// forwardReads is readOnSnapshot on the node that owns all rows of calls. It returns errNotForwarded unless they are one
// statement on one partition of another node, and that node has served it.
func (r *snapshotReader) forwardReads(era *eraState, p *snapshot, calls []Call) (results []*sql.Result, newest txn.Position, err error) {
	src := source{session: r.session, era: era, snapshot: p}
	if len(calls) != 1 || !src.IsPrefetching() || r.gateway.Executor.GetRefusedHomes() != 0 {
		return nil, newest, errNotForwarded
	}
	g, call, prepared := r.gateway, &calls[0], p.plans[0]
	location, isLocated := g.Engine.LocateCall(prepared, call.Arguments, r.settings.TimeZone)
	owner := g.Topology.GetBucketOwner(g.Self, location.Bucket)
	if !isLocated {
		return nil, newest, errNotForwarded
	}
	if owner == g.Self {
		// As in awaitReadIndex, the execution then runs without parking.
		return nil, newest, cmp.Or(src.loadSeals(txn.NewHomeSet(g.region, location.Home)), errNotForwarded)
	}
	if call.Statement.forwardingSkipCount > 0 {
		call.Statement.forwardingSkipCount--
		return nil, newest, errNotForwarded
	}
	encoded := prepared.EncodeRemoteCall(call.Arguments, &sql.Environment{Now: g.ReadClock(), Role: r.settings.Role, TimeZone: r.settings.TimeZone})
	// The gateway reports a missing privilege itself, since the snapshot for the owner may be unavailable.
	if encoded == nil || prepared.AuthorizeRole(era.catalog, r.settings.Role) != nil {
		return nil, newest, errNotForwarded
	}
	reply, err := src.sendStatement(owner, location, encoded)
	if err != nil {
		return nil, newest, err
	}
	switch reply.Status {
	case readclient.StatementServed:
		results, err = r.decodeForwardedResult(prepared, reply.Rows)
		return results, reply.Newest, err
	case readclient.StatementBehind:
		err = g.checkReachable(location.Home)
	case readclient.StatementDeclined:
		call.Statement.forwardingSkipCount = declinedSkipCount
	}
	return nil, newest, cmp.Or(err, r.checkDeadline(), errNotForwarded)
}

// coverLocation makes the snapshot valid for all that a statement at location may read, as newRequest does for one read.
func (src *source) coverLocation(location sql.Location) (readclient.Snapshot, error) {
	snapshot := readclient.Snapshot{
		Home: location.Home, Era: src.era.number,
		CoversGlobal: location.ReadsGlobal, CoversErasures: location.ReadsPersonal && location.Home == src.session.gateway.region,
	}
	err := src.coverHome(location.Home)
	if err == nil && snapshot.CoversGlobal {
		err = src.coverHome(txn.Global)
	}
	if err == nil && snapshot.CoversErasures {
		snapshot.Barrier, err = src.getErasureBarrier()
	}
	if err == nil && snapshot.Barrier.Era > snapshot.Era {
		// Each read needs checkNotDropped.
		err = errNotForwarded
	}
	snapshot.Position = src.snapshot.position
	return snapshot, err
}

func (r *snapshotReader) decodeForwardedResult(prepared *sql.Prepared, rows []byte) ([]*sql.Result, error) {
	result, err := prepared.DecodeRemoteResult(rows)
	if err == nil {
		r.callMemory.ShrinkTo(r.heldBytes)
		err = r.callMemory.Grow(MeasureResult(result))
	}
	if err != nil {
		return nil, err
	}
	return []*sql.Result{result}, nil
}

// sendStatement returns the answer of owner at a snapshot that is valid for location.
func (src *source) sendStatement(owner txn.NodeID, location sql.Location, call []byte) (readclient.StatementResult, error) {
	s := src.session
	early, hasEarly, err := src.sendEarlyStatement(owner, location, call)
	if err != nil || hasEarly && early.Status != readclient.StatementServed {
		return early, err
	}
	snapshot, err := src.coverLocation(location)
	if err != nil || hasEarly && early.Barrier.Covers(snapshot.Position) && !early.Barrier.Less(snapshot.Barrier) {
		// The statement reads one home, so any later position in the era is as valid as that of snapshot.
		return early, err
	}
	if location.Home != s.gateway.region && src.snapshot.mode == shard.ReadWaiting {
		s.releaseSlot()
	}
	s.reader.queueStatement(owner, snapshot, call)
	return s.reader.statementResults.receive()
}

// sendEarlyStatement is overlapReadIndex for a statement: owner runs it at its frontier while the read index is fetched.
func (src *source) sendEarlyStatement(owner txn.NodeID, location sql.Location, call []byte) (_ readclient.StatementResult, isSent bool, err error) {
	s, g := src.session, src.session.gateway
	if s.settings.ReadMode != ReadFresh || location.Home != g.region || src.snapshot.sealed != 0 {
		return readclient.StatementResult{}, false, nil
	}
	frontier := g.getFrontier(g.region)
	if frontier.Era != src.era.number || !g.indexLead.isRare() {
		return readclient.StatementResult{}, false, src.sampleReadIndex(frontier)
	}
	s.reader.queueStatement(owner, readclient.Snapshot{
		Home: g.region, Era: frontier.Era, Position: frontier.GetLastPosition(), Barrier: frontier,
		CoversGlobal: location.ReadsGlobal, CoversErasures: location.ReadsPersonal, IsLowerBound: true,
	}, call)
	err = src.sampleReadIndex(frontier)
	// The mailbox must be empty for the next statement, whatever err is.
	result, stopError := s.reader.statementResults.receive()
	return result, true, cmp.Or(stopError, err)
}

func (r *snapshotReader) queueStatement(owner txn.NodeID, snapshot readclient.Snapshot, call []byte) {
	g := r.gateway
	needsFlush := g.Reads.QueueStatement(g.ReadClock(), owner, &readclient.StatementRequest{Snapshot: snapshot, Call: call}, r.statementResults.put)
	if needsFlush {
		r.scheduleReadFlush()
	}
}
