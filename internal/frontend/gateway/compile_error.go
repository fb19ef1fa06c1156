package gateway

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// runBeforeError returns the results of calls, which precede a call that failed to compile with
// failure, and then rolls them back, as PostgreSQL does. An error of theirs replaces failure.
func (s *session) runBeforeError(calls []Call, failure error) ([]*sql.Result, error) {
	s.Begin()
	defer s.Rollback()
	results, err := s.executeInteractive(calls)
	return results, cmp.Or(err, failure)
}

// addEarlierResults is for a failure of t that came without results. If the dry run stopped at a
// later one of calls, the client's part of t, it returns the results of those before it.
func (s *session) addEarlierResults(t *transaction, calls []Call, failure error) ([]*sql.Result, error) {
	index := slices.Index(t.bound[len(t.bound)-len(calls):], nil)
	if index < 0 && (t.isGlobal || sqlerr.HasCode(failure, sqlerr.InsufficientPrivilege)) {
		index = len(calls) - 1 // these failures come from the dry run
	}
	// The second run takes the results of functions such as pg_advisory_lock from functionState.results.
	if index <= 0 || s.functions != nil && s.functions.hasFailed || !slices.Contains(statementErrorClasses, string(sqlerr.Convert(failure).Code[:2])) {
		return nil, failure
	}
	return s.runBeforeError(calls[:index], failure)
}

// statementErrorClasses are the SQLSTATE classes of errors in a statement's names, literals or dependencies.
var statementErrorClasses = []string{"22", "2B", "42"}

// refuseWrites runs calls as reads. It returns 25006, with the earlier results, at the first one that writes.
func (s *session) refuseWrites(calls []Call) ([]*sql.Result, error) {
	index := slices.IndexFunc(calls, func(call Call) bool { return call.Statement.Parsed.Kind == parser.DDL })
	if index < 0 {
		return s.read(calls)
	} else if index == 0 {
		return nil, newReadOnlyError()
	}
	results, err := s.read(calls[:index])
	return results, cmp.Or(err, newReadOnlyError())
}
