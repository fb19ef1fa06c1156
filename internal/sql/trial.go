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

// A run of a trial may take 2^extraTrialStepExponent times the steps that a replay may, and at least 2^minTrialStepExponent.
const extraTrialStepExponent, minTrialStepExponent = 2, 12

// RestartTrial is Restart for a trial of original. The run fails once it has taken many more steps than the last one of original,
// since a loop may never end on other rows or without its guards.
func (t *Transaction) RestartTrial(original *Transaction) {
	t.Restart()
	t.attempt.budget.ReplayLimitExponent = max(original.attempt.budget.GetStepExponent()+extraTrialStepExponent, minTrialStepExponent)
}
