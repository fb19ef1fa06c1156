// Package rowlock orders the transaction blocks of one region that select the same rows FOR UPDATE. The leader of the
// region's log keeps the locks in memory. A commit never relies on them, so a lost lock costs at most a serialization failure.
//
// Each request has all locks of its transaction, and is repeated. That makes up for lost messages, and renews the lease.
// A new leader recalls the requests from all nodes of the region, and restores the held locks before it grants any other.
package rowlock

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	repeatInterval = 250 * time.Millisecond
	// maxUnansweredCount is the number of repetitions after which the leader counts as silent.
	maxUnansweredCount = 6
	// leaseDuration is how long the locks of a failed or unreachable gateway last.
	leaseDuration = 3 * time.Second
	// MaxLockCount bounds the locks of one transaction.
	MaxLockCount = 4096
)

// request replaces those of owner with a lower sequence.
type request struct {
	owner    txn.ID
	sequence uint64
	// commit is the position of owner, in the request that follows its commit.
	commit txn.Position
	locks  []txn.RowLock
	// heldCount is the length of the prefix of locks that a leader has already granted.
	heldCount int
	// needsBlockers asks for Result.Blockers, from cluster version 5 on.
	needsBlockers bool
}

func (q *request) encode() (w codec.Writer) {
	q.owner.Encode(&w)
	w.PutUint(q.sequence)
	q.commit.Encode(&w)
	codec.PutList(&w, q.locks, func(lock txn.RowLock, w *codec.Writer) {
		lock.Row.Encode(w)
		w.PutUint(uint64(lock.Relation))
		w.PutByte(byte(lock.Strength))
		w.PutByte(byte(lock.Policy))
	})
	if w.PutUint(uint64(q.heldCount)); q.needsBlockers {
		w.PutBool(true)
	}
	return w
}

func decodeRequest(encoded []byte) (request, error) {
	r := codec.NewReader(encoded)
	q := request{owner: txn.DecodeID(&r), sequence: r.GetUint(), commit: txn.DecodePosition(&r)}
	q.locks = codec.GetList(&r, func(r *codec.Reader) txn.RowLock {
		return txn.RowLock{
			Row: txn.DecodeRowHash(r), Relation: txn.RelationID(r.GetUint()),
			LockClause: txn.LockClause{Strength: txn.LockStrength(r.GetByte()), Policy: txn.LockWaitPolicy(r.GetByte())},
		}
	})
	q.heldCount = int(min(r.GetUint(), uint64(len(q.locks))))
	q.needsBlockers = len(r.GetRemaining()) > 0 && r.GetBool()
	return q, r.Finish()
}

func encodeRecallReply(lastCommit txn.Position) (w codec.Writer) {
	lastCommit.Encode(&w)
	return w
}

func decodeRecallReply(encoded []byte) (lastCommit txn.Position, err error) {
	r := codec.NewReader(encoded)
	lastCommit = txn.DecodePosition(&r)
	return lastCommit, r.Finish()
}

// Status is the state of a request.
type Status uint8

// The statuses. All but Waiting are final.
const (
	Waiting Status = iota
	Granted
	// Skipped means that a lock with txn.LockSkip has a conflict, and Refused that one with txn.LockNoWait has.
	Skipped
	Refused
	Deadlocked
	// Overloaded means that a row already has MaxWaiterCount waiters.
	Overloaded
)

// Result is the answer to a request.
type Result struct {
	Status Status
	// HasWaited is set once the request has been in a queue.
	HasWaited bool
	// LastCommit covers the commits of the earlier holders of the rows.
	LastCommit txn.Position
	// BusyRows is set with Skipped. It has the rows with a conflict, and others of their relations that would have one.
	BusyRows []txn.RowHash
	// Blockers is set with Waiting, after RequestBlockers. It has the owners that the request waits for, directly or
	// through others, and that wait for no row themselves.
	Blockers []txn.ID
}

type reply struct {
	owner    txn.ID
	sequence uint64
	Result
}

func (p *reply) encode() (w codec.Writer) {
	p.owner.Encode(&w)
	w.PutUint(p.sequence)
	w.PutByte(byte(p.Status))
	w.PutBool(p.HasWaited)
	p.LastCommit.Encode(&w)
	codec.PutList(&w, p.BusyRows, txn.RowHash.Encode)
	if p.Blockers != nil {
		codec.PutList(&w, p.Blockers, txn.ID.Encode)
	}
	return w
}

func decodeReply(encoded []byte) (reply, error) {
	r := codec.NewReader(encoded)
	p := reply{owner: txn.DecodeID(&r), sequence: r.GetUint()}
	p.Result = Result{Status: Status(r.GetByte()), HasWaited: r.GetBool(), LastCommit: txn.DecodePosition(&r), BusyRows: codec.GetList(&r, txn.DecodeRowHash)}
	if len(r.GetRemaining()) > 0 {
		p.Blockers = codec.GetList(&r, txn.DecodeID)
	}
	return p, r.Finish()
}
