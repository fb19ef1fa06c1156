package sql

import (
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// expectation is the outcome of a call that the client has seen, and that a replay must reproduce.
type expectation struct {
	hasDigest bool
	digest    uint64
	// plainDigest is independent of which values are personal and of their references. It never leaves the gateway.
	plainDigest uint64
	// isDigestOutdated means that each dry run computes digest again, provided that it reproduces plainDigest.
	isDigestOutdated bool
	// partial may be nil.
	partial *partialResult
	// holdsLockedRows means that later calls decide which rows of the result a fetch omits.
	holdsLockedRows bool
	// returned samples the references that digest covers, in row order.
	returned []returnedReference
}

// invalidateDigest discards digest, which may be a hash of a value that has become personal.
func (e *expectation) invalidateDigest() { e.digest, e.returned, e.isDigestOutdated = 0, nil, true }

// ExpectResult makes replay fail with 40001 unless call has the same result there. result must come
// from the last Run, a reconnaissance, and must not have been passed to Reveal.
func (t *Transaction) ExpectResult(call *Call, result *Result) {
	call.expectation, t.isInteractive = t.newResultExpectation(call, result), true
	call.partial = newPartialResult(call, result)
	result.partial, call.holdsLockedRows = call.partial, result.cursor != nil
}

// ReproducesResults restarts t, a Fork, and reports whether each of calls has in c the result that ExpectResult has received.
func (t *Transaction) ReproducesResults(c *catalog.Catalog, store kv.Store, calls []*Call) bool {
	t.Restart()
	return !slices.ContainsFunc(calls, func(call *Call) bool {
		isReproduced, _ := t.ReproducesResult(c, store, call)
		return !isReproduced
	})
}

// ReproducesResult runs call as the next of t, and reports whether it has the outcome that ExpectResult or ExpectFailure has received.
// Its error is one that describes the server and not the data, such as 55R01.
func (t *Transaction) ReproducesResult(c *catalog.Catalog, store kv.Store, call *Call) (bool, error) {
	result, err := t.Run(c, store, t.CopyCall(call), Reconnaissance)
	if failure, isSQL := errors.AsType[*sqlerr.Error](err); isSQL && isServerCondition(failure) {
		return false, failure
	} else if err != nil {
		return call.IsExpectedFailure(err), nil
	}
	return t.newResultExpectation(call, result).plainDigest == call.plainDigest || call.hasFetchedRowsOf(result), nil
}

func isServerCondition(failure *sqlerr.Error) bool {
	return !failure.IsRaised && (failure.Code == sqlerr.HomeUnavailable || failure.Code == sqlerr.LockNotAvailable ||
		slices.Contains([]sqlerr.Code{"53", "57", "72", "XX"}, failure.Code[:2]))
}

func (t *Transaction) newResultExpectation(call *Call, result *Result) expectation {
	var rows codec.Writer
	for _, row := range result.Rows {
		encodeRow(&rows, row)
	}
	digest := computeDigest(result.Tag, rows, result.Notices)
	if !call.Prepared.ReturnsPersonal {
		return expectation{hasDigest: true, digest: digest, plainDigest: digest}
	}
	rows = rows[:0]
	for _, row := range result.Rows {
		for i, v := range row {
			if v.IsReference() && v.GetReference().Owner == t.environment.ReferenceOwner {
				encoded, _ := t.attempt.store.Resolve(v.GetReference().Reference) // Run has defined it
				if plain, err := decodeResultValue(encoded, result.Columns[i]); err == nil {
					v = plain
				}
			}
			v.Encode(&rows)
		}
	}
	return expectation{hasDigest: true, digest: digest, plainDigest: computeDigest(result.Tag, rows, result.Notices), returned: t.sampleReferences(result)}
}

// decodeResultValue returns the personal value in encoded as the client sees it in column.
func decodeResultValue(encoded []byte, column Column) (value.Value, error) {
	plain, err := eval.DecodePersonal(encoded)
	if kind := column.Type.Kind; kind.IsInteger() && plain.GetKind() == value.Numeric {
		return plan.CastValue(plain, value.Numeric, kind) // the public form computes with numerics
	}
	return plain, err
}

func newFailureExpectation(failure *sqlerr.Error) expectation {
	return expectation{hasDigest: true, digest: computeFailureDigest(failure), plainDigest: xxhash.Sum64String(string(failure.Code))}
}

// renewDigest takes the outcome of a dry run of call. If the client saw another, the replay gives 40001.
func (t *Transaction) renewDigest(call *Call, result *Result, err error) {
	var renewed expectation
	if failure := eval.FindRecoverableError(err); failure != nil {
		renewed = newFailureExpectation(failure)
	} else if err == nil {
		renewed = t.newResultExpectation(call, result)
	}
	if renewed.plainDigest == call.plainDigest {
		call.digest, call.returned = renewed.digest, renewed.returned
	}
}
