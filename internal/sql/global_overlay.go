package sql

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// NewGlobalOverlay returns the call that precedes the savepoints of a homed record whose writes of global rows are all
// rolled back. Its replay must repeat them to verify their results.
func NewGlobalOverlay() InternalCall {
	return InternalCall{Text: "CALL domicile.overlay_global_rows()"}
}

func overlayGlobalRows(c *eval.Context, _ []value.Value) (value.Value, error) {
	c.Store = globalOverlay{c.Store, workspace.NewBuffer(c.Store)} // a gateway's Store buffers them, and needs none in later calls
	return value.Null, nil
}

// globalOverlay keeps the writes to home Global in a buffer, which is discarded.
type globalOverlay struct {
	kv.Store
	buffer *workspace.Buffer
}

func (o globalOverlay) selectStore(key txn.Key) kv.Store {
	if key.GetHome() == txn.Global {
		return o.buffer
	}
	return o.Store
}

// Get implements kv.Store.
func (o globalOverlay) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	return o.selectStore(key).Get(key, flags)
}

// Scan implements kv.Store.
func (o globalOverlay) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	return o.selectStore(span.Start).Scan(span, flags, visit)
}

// Put implements kv.Store.
func (o globalOverlay) Put(key txn.Key, stored row.Row) error {
	return o.selectStore(key).Put(key, stored)
}

// Add implements kv.Store.
func (o globalOverlay) Add(key txn.Key, deltas []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	return o.selectStore(key).Add(key, deltas, decide)
}
