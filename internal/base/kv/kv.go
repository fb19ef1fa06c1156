// Package kv is the boundary between the SQL engine and the rest of the database: the view of the
// data that one transaction has.
package kv

import (
	"errors"
	"fmt"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ErrStaleGuess aborts an execution that differs from its reconnaissance: it left its footprint, met
// other inputs to a personal computation, or was compiled against another catalog. Every replica
// reaches the same abort, and the gateway retries the transaction.
var ErrStaleGuess = errors.New("execution differs from reconnaissance")

// ErrUnknownOutcome is the ErrStaleGuess of a replay that meets a personal computation on other inputs. No footprint would prevent it.
var ErrUnknownOutcome = fmt.Errorf("%w: a personal computation has other inputs", ErrStaleGuess)

// Flags modify a read.
type Flags uint8

const (
	// ForWrite declares that the key may be written, whether or not this execution does so. It
	// applies to Get only.
	ForWrite Flags = 1 << iota
	// WithPersonal makes the values that the returned rows refer to available to Resolve.
	WithPersonal
	// Reverse scans in descending key order.
	Reverse
	// Untracked leaves the read out of the footprint. It is for reads that only a gateway makes,
	// inside a personal computation.
	Untracked
	// ExpectAbsent says that the transaction fails if the row exists, or only writes another row to its key.
	// Reconnaissance may then guess that it does not exist, without reading it. It applies to Get only.
	ExpectAbsent
	// DeclareOnly says that the caller has read the row before. The result may be nil unless the transaction has
	// written the key, and may be an empty row if it has deleted it. It applies to Get only.
	DeclareOnly
	// ForErasureCheck says that the caller only passes the row's references to CheckValue. The result may be nil if no
	// erasure can have followed the read position. It applies to Get only.
	ForErasureCheck
	// WithDeletions makes Scan also visit, with a nil row, each key that the transaction's own writes hide, so that the
	// caller can charge for passing it.
	WithDeletions
)

// Store is one transaction's view of the data, its own writes included. Keys and rows are immutable
// once passed in either direction, and may be retained.
//
// An error that is not a *sqlerr.Error is a scheduling signal. The SQL engine returns every error of
// a Store unchanged, and never catches one.
type Store interface {
	// Get returns the row at key, or nil.
	Get(key txn.Key, flags Flags) (row.Row, error)
	// Scan calls visit for each row in span, in key order, until visit returns false or an error.
	// Only the part of span that was visited enters the footprint. visit may read but not write.
	Scan(span txn.Span, flags Flags, visit func(txn.Key, row.Row) (bool, error)) error
	// Put writes a row, or deletes it if value is nil. Storing a reference that this transaction
	// created in a row of another home than the gateway's fails with 42501.
	Put(key txn.Key, value row.Row) error

	// Add performs a bounded add. decide receives the row with its integer fields at the lowest and
	// at the highest values that they can have; both are nil if the row is absent. If it returns
	// Apply, the deltas are added. If it returns Ambiguous, which it must not do when the two rows
	// are equal, Add fails with a scheduling signal. decide checks for overflow. Add retains neither
	// deltas nor decide. It may call decide several times, and the last call counts.
	Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (Decision, error)) error

	// Erase declares span as written, and drops the personal values of all earlier versions of its
	// rows when the transaction commits. The caller writes the new versions.
	Erase(span txn.Span) error

	// Resolve returns the personal value of a reference: one in a row that was read WithPersonal, or
	// one passed to Define. It returns false if the value has been erased or lives in another home.
	// Only a gateway's Store resolves anything.
	Resolve(reference txn.Reference) ([]byte, bool)
	// CheckValue precedes each use of the value of reference, also one whose outcome is memoized. It returns 40001 if the
	// value, or the data subject of the row at origin, has been erased since the read position. A nil origin stands for all
	// rows that the transaction has read. Only a gateway calls it.
	CheckValue(reference txn.Reference, origin txn.Key) error
	// Define records the value of a reference that this transaction created. Only a gateway calls it.
	Define(reference txn.Reference, value []byte)

	// Probe calls run, keeps what it touched in the footprint and discards its writes. The SQL
	// engine uses it during reconnaissance to cover branches that were not taken.
	Probe(run func() error) error

	// ReportMemory says that the running statement now holds byteCount bytes. Only a gateway's Store may refuse
	// that, with 53200.
	ReportMemory(byteCount int) error
}

// BlindEraser is implemented by the Stores that can erase rows without reading them.
type BlindEraser interface {
	// TryEraseBlindly is Store.Erase, and also replaces every reference in the rows of span by NULL. span is one partition of a
	// relation. If it returns false, it has done nothing.
	TryEraseBlindly(span txn.Span) bool
}

// Prefetcher is implemented by the Stores of a gateway, whose rows may be on other nodes. It affects no result.
type Prefetcher interface {
	// IsPrefetching reports whether AnnounceLookups is worth calling.
	IsPrefetching() bool
	// AnnounceLookups applies to the next Scan.
	AnnounceLookups(lookups Lookups)
}

// Pager is implemented by a Store that reads rows in pages. It affects no result.
type Pager interface {
	// ExpectRowCount says that the visitor of the next Scan stops after rowCount rows.
	ExpectRowCount(rowCount int64)
}

// Preview is implemented by a Store that runs statements only to learn their keys, and lacks some rows. A missing parent
// row is then no error, so that the other foreign keys are looked up too.
type Preview interface{ MarkPreview() }

// Lookups says that the visitor of a Scan will call Get with Flags, and with the key that BuildKey gives for
// each row. The zero value announces nothing.
type Lookups struct {
	BuildKey func(txn.Key, row.Row) txn.Key
	Flags    Flags
}

// Decision is the outcome of a bounded add's guard and constraints over an interval of values.
type Decision uint8

const (
	// Skip means that the row matches for no value in the interval.
	Skip Decision = iota
	// Apply means that the add succeeds for every value in the interval.
	Apply
	// Ambiguous means that the outcome needs the exact row.
	Ambiguous
)

// GlobalStore is the Store of a record in the global log.
type GlobalStore interface {
	Store
	// HasHomedWrites reports whether Put has received a key outside home Global, which the record cannot commit.
	HasHomedWrites() bool
}
