package gateway

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/memory"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// These approximate the bookkeeping of a row in a result, of a call that a transaction keeps, and of a map entry.
const rowOverheadBytes, callOverheadBytes, entryOverheadBytes = 24, 128, 128

// sessionMemory is a session's part of Config.Memory. The gateway's own sessions have no limit, except
// those of deferred calls and schema changes, whose size depends on a client's data.
type sessionMemory struct {
	// callMemory holds heldBytes, and all that the call in progress needs outside an interactive transaction's store.
	callMemory memory.Account
	heldBytes  int
	// storeMemory and argumentMemory hold the store and the calls of the interactive transaction.
	storeMemory, argumentMemory memory.Account
}

func newSessionMemory(pool *memory.Pool) sessionMemory {
	account := memory.Account{Pool: pool}
	return sessionMemory{callMemory: account, storeMemory: account, argumentMemory: account}
}

// NewSharedAccount implements SessionOpener.
func (g *Gateway) NewSharedAccount() *memory.SharedAccount { return memory.NewSharedAccount(g.Memory) }

// SetHeldMemory implements Session.
func (s *session) SetHeldMemory(byteCount int) error {
	if s.interactive == nil {
		s.argumentMemory.ShrinkTo(0)
	}
	err := s.callMemory.Resize(byteCount)
	if err == nil {
		s.heldBytes = byteCount
	}
	return err
}

// JoinMemoryBudget charges the following work of one of the gateway's own sessions to Config.Memory.
func (s *session) JoinMemoryBudget() { s.sessionMemory = newSessionMemory(s.gateway.Memory) }

// ReleaseMemory must follow JoinMemoryBudget. It reports whether err, the result of the session's work,
// is a 53200 that the other sessions caused.
func (s *session) ReleaseMemory(err error) (isRetriable bool) {
	s.callMemory.ShrinkTo(0)
	return sqlerr.HasCode(err, sqlerr.OutOfMemory) && s.callMemory.WasRefusedForOthers()
}

// restartExecution releases the memory of the call's earlier executions, and charges the next one through store.
func (s *session) restartExecution(store *workspace.Resolver) {
	s.callMemory.ShrinkTo(s.heldBytes)
	store.Memory = &s.callMemory
}

// chargeResult replaces the memory of the statement that has just run on store with that of its result.
func (s *session) chargeResult(store *workspace.Resolver, result *sql.Result) error {
	return cmp.Or(store.ReportMemory(0), s.callMemory.Grow(MeasureResult(result)))
}

// MeasureResult returns the memory of the rows of result.
func MeasureResult(result *sql.Result) (byteCount int) {
	for _, row := range result.Rows {
		byteCount += rowOverheadBytes + MeasureValues(row)
	}
	return byteCount
}

// MeasureValues returns the memory of values.
func MeasureValues(values []value.Value) (byteCount int) {
	for i := range values {
		byteCount += values[i].GetSize()
	}
	return byteCount
}

// measureCall returns the memory of call once it is bound.
func measureCall(call Call) int {
	byteCount := callOverheadBytes + MeasureValues(call.getArguments())
	for _, literal := range call.Statement.Parsed.Literals {
		byteCount += value.Null.GetSize() + len(literal.Text)
	}
	return byteCount
}
