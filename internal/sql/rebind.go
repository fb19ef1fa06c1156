package sql

import (
	"slices"
)

// RestartOnSnapshot is Restart for calls that run on a snapshot again.
func (t *Transaction) RestartOnSnapshot() {
	t.Restart()
	t.hasRestarted = false
}

// Rebind returns call with p, a plan of its statement in another catalog. It fails with 40001
// if p has other parameters or columns.
func (call *Call) Rebind(p *Prepared) (*Call, error) {
	previous := call.Prepared
	if !slices.Equal(p.source.parameterTypes, previous.source.parameterTypes) || !slices.Equal(p.compiled.parameterTypes, previous.compiled.parameterTypes) ||
		!slices.EqualFunc(p.Columns, previous.Columns, Column.IsCompatible) {
		return nil, newCatalogConflictError()
	}
	rebound := *call
	rebound.Prepared = p
	return &rebound, nil
}

// ExpectsSameResult reports whether ExpectResult has received equal results for call and other.
func (call *Call) ExpectsSameResult(other *Call) bool { return call.plainDigest == other.plainDigest }

// IsSavepoint reports whether p is the statement of NewSavepoint.
func (p *Prepared) IsSavepoint() bool {
	return p.Statement.IsInternal && p.Statement.Text == NewSavepoint().Text
}
