package sql

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Savepoints are calls of a program, so a replay also verifies the results that the client saw of the
// statements that it rolled back. A savepoint is named by the number of those that enclose it.
var savepointRoutines = []plpgsql.SystemRoutine{
	defineInternalRoutine("set_savepoint", value.Void, plan.Effects{}, func(c *eval.Context, _ []value.Value) (value.Value, error) {
		if c.Savepoints == nil {
			c.Savepoints = &eval.UndoLog{Store: c.Store}
			c.Store = c.Savepoints
		}
		c.Savepoints.PushMark(c)
		return value.Null, nil
	}),
	defineInternalRoutine("release_savepoint", value.Void, plan.Effects{}, func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		c.Savepoints.ReleaseMarks(int(arguments[0].GetInt()))
		return value.Null, nil
	}, "index"),
	defineInternalRoutine("roll_back_to_savepoint", value.Void, plan.Effects{}, func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		c.Copy = eval.Copy{} // one may have failed before its last row
		return value.Null, c.Savepoints.RollBack(c, int(arguments[0].GetInt()))
	}, "index"),
	defineInternalRoutine("overlay_global_rows", value.Void, plan.Effects{}, overlayGlobalRows),
}

// NewSavepoint returns the call for SAVEPOINT.
func NewSavepoint() InternalCall { return InternalCall{Text: "CALL domicile.set_savepoint()"} }

// NewSavepointRelease returns the call for RELEASE of the savepoint at index.
func NewSavepointRelease(index int) InternalCall {
	return newIntegerCall("CALL domicile.release_savepoint($1)", int64(index))
}

// NewSavepointRollback returns the call for ROLLBACK TO the savepoint at index.
func NewSavepointRollback(index int) InternalCall {
	return newIntegerCall("CALL domicile.roll_back_to_savepoint($1)", int64(index))
}

// IsSavepointRollback reports whether p is the statement of NewSavepointRollback.
func (p *Prepared) IsSavepointRollback() bool {
	return p.Statement.IsInternal && p.Statement.Text == NewSavepointRollback(0).Text
}

// HasSavepoint reports whether the calls so far have left a savepoint.
func (t *Transaction) HasSavepoint() bool { return t.attempt.savepoints.GetDepth() > 0 }

// CountSavepoints returns the number of those savepoints.
func (t *Transaction) CountSavepoints() int { return t.attempt.savepoints.GetDepth() }

// SaveAttempt returns a function that makes t forget the later calls, other than their writes. It is
// for a failed call that stays out of the program, and whose writes ROLLBACK TO reverts.
func (t *Transaction) SaveAttempt() func() {
	saved := t.attempt
	return func() { t.attempt = saved }
}

// ExpectFailure makes replay fail with 40001 unless call fails there with err, and continue if it does.
// It returns false if err is not one that a replay would meet. DDL that fails is never logged.
func (t *Transaction) ExpectFailure(call *Call, err error) bool {
	failure := eval.FindRecoverableError(err)
	if failure == nil || call.Prepared.compiled.isDefinition() {
		return false
	}
	call.expectation = newFailureExpectation(failure)
	return true
}

// IsExpectedFailure reports whether err is the one that was passed to ExpectFailure with call.
func (call *Call) IsExpectedFailure(err error) bool {
	return call.hasDigest && matchesFailureDigest(err, call.digest)
}

func computeFailureDigest(failure *sqlerr.Error) uint64 {
	return computeDigest("", nil, []*sqlerr.Error{failure})
}

func matchesFailureDigest(err error, digest uint64) bool {
	failure := eval.FindRecoverableError(err)
	return failure != nil && computeFailureDigest(failure) == digest
}
