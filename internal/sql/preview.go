package sql

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Fork returns a transaction in the state that t had before its running call, with the same time and random numbers.
// Its use has no effect on t or on the session: interrupt and runAtGateway replace those of the Environment. It has no
// savepoints, so it must not run internal statements.
func (t *Transaction) Fork(interrupt func() error, runAtGateway func(*eval.GatewayCall) (value.Value, error)) *Transaction {
	fork := &Transaction{engine: t.engine, environment: t.environment, oracle: t.oracle.Fork(), attempt: t.attempt, isDump: t.isDump}
	fork.environment.Interrupt, fork.environment.RunAtGateway, fork.environment.FetchTransactionStatus = interrupt, runAtGateway, nil
	fork.environment.GetSetting = nil
	fork.attempt.store, fork.attempt.savepoints, fork.attempt.detachedPartitions = nil, nil, nil
	fork.attempt.copy, fork.attempt.erasures, fork.environment.ReadCommittedRow = eval.Copy{}, nil, nil
	return fork
}

// RepeatGatewayCalls makes t, an unused Fork, pass to its runAtGateway even the calls that the original has made.
func (t *Transaction) RepeatGatewayCalls() { t.oracle.RepeatGatewayCalls() }

// CopyCall returns a call of t that equals call, which belongs to the transaction that t is a Fork of.
func (t *Transaction) CopyCall(call *Call) *Call {
	copied := *call
	copied.transaction, copied.expectation, copied.RowLocks.Observer = t, expectation{}, nil
	return &copied
}

// FindArgument returns the value of a personal argument of a call of t. The Store of a Fork must resolve those.
func (t *Transaction) FindArgument(reference txn.Reference) ([]byte, bool) {
	return t.oracle.FindBound(reference)
}

// CallsRoutine reports whether p may call a function or a procedure of the catalog.
func (p *Prepared) CallsRoutine() bool { return len(p.compiled.dependencies.routines) > 0 }
