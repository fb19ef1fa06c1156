package gateway

import (
	"cmp"
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// runUntilCompileError runs the calls before the one at index, which failed to compile with failure. writes says whether
// any of them may write.
func (s *session) runUntilCompileError(calls []Call, index int, writes bool, failure error) (results []*sql.Result, err error) {
	failureEra := s.token.Era
	if index == 0 {
		return nil, failure
	} else if writes {
		results, err = s.runBeforeError(calls[:index], nil)
	} else {
		results, err = s.reader.read(calls[:index])
	}
	if err == nil && MayTakeAdvisoryLock(calls[:index]) {
		// The previous holder may have created what the call lacked.
		if _, failure = s.prepareCurrent(calls[index].Statement, confirmForWrites); failure == nil {
			return s.executeCalls(calls)
		}
	}
	if err != nil {
		return results, err
	}
	return s.confirmFailure(calls[:index+1], results, failure, failureEra, true)
}

// confirmFailure takes the results of all but the last of calls, which had given failure when the token was in failureEra. If
// they may come from a newer catalog, it runs all of calls on one snapshot, and returns errChangedCatalog if none fails there.
// isCompileError means that the last call would fail on a snapshot of the earlier catalog too.
func (s *session) confirmFailure(calls []Call, results []*sql.Result, failure error, failureEra txn.Era, isCompileError bool) ([]*sql.Result, error) {
	if s.token.Era == failureEra {
		return results, failure
	}
	era, err := s.loadEra(s.token.Era)
	if err != nil || era.getCatalogPosition().Era <= failureEra {
		return results, failure
	}
	s.minimumEra = max(s.minimumEra, era.number)
	if repeated, err := s.runBeforeError(calls, nil); err != nil {
		return repeated, err
	} else if !isCompileError && !s.takeFailureRetry() {
		return repeated[:len(calls)-1], failure
	}
	return nil, errChangedCatalog
}

// maxFailureRetryCount bounds the runs for the results that precede an error, since DDL has no deadline.
// The last run's results are reported, because their number tells the caller which call has failed.
const maxFailureRetryCount = 9

func (c *requestContext) takeFailureRetry() bool {
	c.failureRetryCount++
	return c.failureRetryCount <= maxFailureRetryCount
}

// errChangedCatalog reports that DDL may have outdated the plan or the error of a call. The whole transaction must start again.
var errChangedCatalog = errors.New("the catalog has changed since a call was compiled")

// MayTakeAdvisoryLock reports whether any of calls that has been compiled may take an advisory lock.
func MayTakeAdvisoryLock(calls []Call) bool {
	return slices.ContainsFunc(calls, func(call Call) bool {
		return call.Statement.Prepared != nil && call.Statement.Prepared.TakesAdvisoryLock
	})
}

// runBeforeError returns the results of calls, which precede a call that failed to compile with
// failure, and then rolls them back, as PostgreSQL does. An error of theirs replaces failure.
func (s *session) runBeforeError(calls []Call, failure error) ([]*sql.Result, error) {
	for {
		results, err := s.runAndRollBack(calls)
		if !isSnapshotConflict(err) || s.deadline.IsZero() && !s.takeFailureRetry() {
			return results, cmp.Or(err, failure)
		}
		// The client has seen no result, so the calls run again on a newer snapshot.
		if err := cmp.Or(s.sleep(pollInterval), s.checkDeadline()); err != nil {
			return nil, err
		}
	}
}

func (s *session) runAndRollBack(calls []Call) ([]*sql.Result, error) {
	s.rewindFunctions(0)
	s.Begin()
	defer s.Rollback()
	return s.executeInteractive(calls)
}

// isSnapshotConflict reports whether err is a 40001 that the same calls may avoid on a newer snapshot.
func isSnapshotConflict(err error) bool {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	return isSQL && failure.Code == sqlerr.SerializationFailure && !failure.IsRaised && !errors.Is(err, ErrChangedColumns)
}

// addEarlierResults is for a failure of t that came without results. If the dry run stopped at a
// later one of calls, the client's part of t, it returns the results of those before it.
func (s *session) addEarlierResults(t *transaction, calls []Call, failure error) ([]*sql.Result, error) {
	timedOutIndex := slices.IndexFunc(t.calls[len(t.calls)-len(calls):], func(call Call) bool { return call.hasTimedOut })
	if timedOutIndex > 0 && s.checkDeadline() == nil {
		return s.runBeforeError(calls[:timedOutIndex], failure)
	}
	index := slices.Index(t.bound[len(t.bound)-len(calls):], nil)
	isCompileError := index >= 0
	if index < 0 && (t.isGlobal || isAccessRefusal(failure)) {
		index = len(calls) - 1 // these failures come from the dry run
	}
	if index <= 0 || !slices.Contains(statementErrorClasses, string(sqlerr.Convert(failure).Code[:2])) {
		return nil, failure
	}
	failureEra := s.token.Era
	results, err := s.runBeforeError(calls[:index], nil)
	if err != nil {
		return results, err
	}
	return s.confirmFailure(calls[:index+1], results, failure, failureEra, isCompileError)
}

// statementErrorClasses are the SQLSTATE classes of errors in a statement's names, literals or dependencies.
var statementErrorClasses = []string{"22", "2B", "42"}

// refuseWrites runs calls as reads. It returns 25006, with the earlier results, at the first one that writes.
func (s *session) refuseWrites(calls []Call) ([]*sql.Result, error) {
	index := slices.IndexFunc(calls, func(call Call) bool { return call.Statement.Parsed.Kind == parser.DDL })
	if index < 0 {
		return s.reader.read(calls)
	} else if index == 0 {
		return nil, newReadOnlyError()
	}
	results, err := s.reader.read(calls[:index])
	return results, cmp.Or(err, newReadOnlyError())
}
