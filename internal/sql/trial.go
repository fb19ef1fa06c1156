package sql

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// NewTrial returns a transaction with t's environment whose runs affect only their Store: the functions of
// eval.GatewayCall, such as nextval, fail in it.
func (t *Transaction) NewTrial() *Transaction {
	environment := t.environment
	environment.ReadCommittedRow = nil
	environment.RunAtGateway = func(call *eval.GatewayCall) (value.Value, error) {
		return value.Null, sqlerr.NewUnsupported("%s in a trial run", call.Function)
	}
	return t.engine.NewTransaction(environment)
}
