package txn

import (
	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// RowHash identifies a row in locks, and in the logged list of the rows that SKIP LOCKED has skipped.
type RowHash uint64

// ComputeRowHash is part of the program format.
func (k Key) ComputeRowHash() RowHash { return RowHash(xxhash.Sum64(k)) }

// Encode appends h to w.
func (h RowHash) Encode(w *codec.Writer) { w.PutFixed64(uint64(h)) }

// DecodeRowHash consumes the result of Encode.
func DecodeRowHash(r *codec.Reader) RowHash { return RowHash(r.GetFixed64()) }

// LockStrength is the kind of a locking clause.
type LockStrength uint8

// The strengths, in ascending order.
const (
	LockForKeyShare LockStrength = iota + 1
	LockForShare
	LockForNoKeyUpdate
	LockForUpdate
)

// ConflictsWith follows PostgreSQL's table of conflicting row locks, which is a triangle.
func (s LockStrength) ConflictsWith(other LockStrength) bool { return s+other > LockForUpdate }

// LockWaitPolicy says what a locking clause does about a row that another transaction has locked. The highest of several applies.
type LockWaitPolicy uint8

// The policies.
const (
	LockWait LockWaitPolicy = iota
	LockSkip
	LockNoWait
)

// LockClause is the options of FOR UPDATE or a similar clause.
type LockClause struct {
	Strength LockStrength
	Policy   LockWaitPolicy
}

// RowLock is a row that a LockClause has selected.
type RowLock struct {
	Row      RowHash
	Relation RelationID
	LockClause
}
