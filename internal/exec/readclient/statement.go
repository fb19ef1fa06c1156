package readclient

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
)

// A message of kind StatementRequest is a sequence of requests, and one of kind StatementReply a sequence of results.
// Calls and their rows may hold personal values, so they are wholly in the personal part.

// Snapshot is the state on which the owner of a partition runs a statement. The gateway has chosen it.
type Snapshot struct {
	// Home is the only home besides txn.Global for which Position is valid.
	Home txn.Home
	// Era selects the catalog and the global tables.
	Era txn.Era
	// Position and Barrier are those of a shard.ReadRequest.
	Position txn.Position
	Barrier  txn.Seal
	// CoversGlobal and CoversErasures allow reads of global tables and of personal values.
	CoversGlobal, CoversErasures bool
}

// StatementRequest asks the owner of a partition to run Call, which is from sql.Engine.EncodeRemoteCall.
type StatementRequest struct {
	// ID is set by DecodeStatementRequests.
	ID       uint64
	Snapshot Snapshot
	Call     []byte
}

// StatementStatus says whether a statement ran. If not, its gateway runs it, and so finds any error itself.
type StatementStatus uint8

const (
	// StatementServed means that the result has the statement's rows.
	StatementServed StatementStatus = iota
	// StatementBehind means that the owner's log has not reached the snapshot within a bounded wait.
	StatementBehind
	// StatementBlocked means that the owner cannot read a row at the snapshot now.
	StatementBlocked
	// StatementDeclined means that the statement had an error, or exceeded a limit of the owner.
	StatementDeclined
	// StatementFailed is shard.ReadFailed.
	StatementFailed
)

// StatementResult answers a StatementRequest.
type StatementResult struct {
	Status StatementStatus
	// Newest is the newest version examined.
	Newest txn.Position
	// Rows is for sql.SplitRemoteResult.
	Rows []byte
}

// QueueStatement is QueueRead for a statement.
func (c *Client) QueueStatement(now txn.Time, owner txn.NodeID, request *StatementRequest, done func(StatementResult)) (needsFlush bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	needsFlush = len(c.batches) == 0
	batch := c.addPendingReadLocked(now, message.StatementRequest, pendingRead{node: c.selectReplicaLocked(owner), statementDone: done})
	w, snapshot := &batch.public, &request.Snapshot
	w.PutFixed64(c.lastReadID)
	w.PutByte(byte(snapshot.Home))
	w.PutUint(uint64(snapshot.Era))
	snapshot.Position.Encode(w)
	snapshot.Barrier.Encode(w)
	w.PutBool(snapshot.CoversGlobal)
	w.PutBool(snapshot.CoversErasures)
	if batch.personal == nil {
		const typicalCallsBytes = 1 << 10
		batch.personal = make(codec.Writer, 0, typicalCallsBytes)
	}
	batch.personal.PutBytes(request.Call)
	return needsFlush
}

// DecodeStatementRequests returns the requests in m.
func DecodeStatementRequests(m message.Message) ([]StatementRequest, error) {
	const typicalRequestBytes = 32
	requests := make([]StatementRequest, 0, 1+len(m.Public)/typicalRequestBytes)
	public, personal := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	for r := &public; len(r.GetRemaining()) > 0; {
		requests = append(requests, StatementRequest{ID: r.GetFixed64(), Call: personal.GetBytes(), Snapshot: Snapshot{
			Home: txn.Home(r.GetByte()), Era: txn.Era(r.GetUint()), Position: txn.DecodePosition(r), Barrier: txn.DecodeSeal(r),
			CoversGlobal: r.GetBool(), CoversErasures: r.GetBool(),
		}})
	}
	return requests, errors.Join(public.Finish(), personal.Finish())
}

// AppendStatementResult adds the result of the request with id to reply, a message of kind StatementReply.
func AppendStatementResult(reply *message.Message, id uint64, result *StatementResult) {
	public, personal := (*codec.Writer)(&reply.Public), (*codec.Writer)(&reply.Personal)
	public.PutFixed64(id)
	public.PutByte(byte(result.Status))
	result.Newest.Encode(public)
	personal.PutBytes(result.Rows)
}

func (c *Client) receiveStatementResultsLocked(m message.Message) error {
	public, personal := codec.NewReader(m.Public), codec.NewReader(m.Personal)
	for len(public.GetRemaining()) > 0 {
		id := public.GetFixed64()
		result := StatementResult{Status: StatementStatus(public.GetByte()), Newest: txn.DecodePosition(&public), Rows: personal.GetBytes()}
		read := c.reads[id]
		if public.Err() != nil || personal.Err() != nil || read.statementDone == nil {
			continue
		}
		if result.Status == StatementFailed {
			c.completeReadLocked(id, m.From, shard.ReadResult{Status: shard.ReadFailed})
			continue
		}
		c.takeReadLocked(id, m.From, false)
		read.statementDone(result)
	}
	return errors.Join(public.Finish(), personal.Finish())
}
