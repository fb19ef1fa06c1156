package gateway

import (
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

func (c *Call) getArguments() []value.Value {
	if c.EncodedArguments != "" {
		return c.Statement.DecodeArguments(c.EncodedArguments)
	}
	return c.Arguments
}

// bindArguments binds call, one of pipeline, to t.
func (s *session) bindArguments(t *sql.Transaction, c *catalog.Catalog, prepared *sql.Prepared, call Call, pipeline []Call) (*sql.Call, error) {
	if call.original != nil {
		return call.original.Rebind(prepared)
	}
	if prepared.TakesAdvisoryLock && !call.areLockKeysChecked {
		if err := s.checkLockKeys(t, c, pipeline); err != nil {
			return nil, err
		}
	}
	if call.Settings != nil {
		t.SetRole(call.Settings.Role)
		t.SetTimeZone(call.Settings.TimeZone)
	}
	bound, err := t.Bind(prepared, call.getArguments())
	if err == nil {
		if bound.Portal = call.Portal; prepared.ReadsStatementTime() && call.Portal.IsInBlock {
			bound.StatementTime = s.gateway.ReadClock()
		}
	}
	return bound, err
}

// checkLockKeys examines the whole pipeline before its first advisory lock, which is sequenced as soon as it is taken.
func (s *session) checkLockKeys(t *sql.Transaction, c *catalog.Catalog, pipeline []Call) error {
	lookahead := s.gateway.Engine.NewTransaction(sql.Environment{TimeZone: s.settings.TimeZone})
	bound := make([]*sql.Call, len(pipeline))
	for i, call := range pipeline {
		// A call that does not compile or bind reports its error in its turn.
		if prepared, err := s.compile(c, call.Statement); err == nil {
			bound[i], _ = lookahead.Bind(prepared, call.getArguments())
		}
	}
	if err := t.CheckLockKeys(bound); err != nil {
		return err
	}
	for i := range pipeline {
		pipeline[i].areLockKeysChecked = bound[i] != nil
	}
	return nil
}
