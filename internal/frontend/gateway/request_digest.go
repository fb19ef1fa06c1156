package gateway

import (
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// newRequestClaim returns the claim of the idempotency key of t. isComplete means that t.calls has all of its writes.
func (s *session) newRequestClaim(t *transaction, isComplete bool) sql.IdempotencyClaim {
	claim := s.gateway.newClaim(t.idempotencyKey, t.idempotencyRole)
	claim.Request = s.hashWrites(t.idempotencyKey, t.firstWrite).Digest
	if isComplete {
		hasher := s.hashWrites(t.idempotencyKey, t.calls)
		if t.firstWrite != nil {
			hasher.Digest = claim.Request // t.calls may lack a first write that has failed
		}
		hasher.Finish()
		claim.Request = hasher.Digest
	}
	return claim
}

// hashWrites adds the client's writes among calls. After DDL it adds only texts, since a whole transaction has not prepared those calls.
func (s *session) hashWrites(key string, calls []Call) *sql.RequestHasher {
	hasher, followsDDL := sql.NewRequestHasher(key), false
	binder := s.gateway.Engine.NewTransaction(sql.Environment{Role: s.settings.Role, TimeZone: s.settings.TimeZone})
	for _, call := range calls {
		parsed, prepared := call.Statement.Parsed, call.Statement.Prepared
		switch followsDDL = followsDDL || parsed.Kind == parser.DDL; {
		case parsed.IsInternal:
		case followsDDL || prepared == nil:
			hasher.AddWrite(parsed, nil)
		case mayWrite(prepared):
			if call.Settings != nil {
				binder.SetTimeZone(call.Settings.TimeZone)
			}
			bound, _ := binder.Bind(prepared, call.getArguments()) // the transaction reports this error when it reaches the call
			hasher.AddWrite(parsed, bound)
		}
	}
	return hasher
}
