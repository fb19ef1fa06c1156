package eval

import "github.com/domicile-db/domicile/internal/base/sqlerr"

// Portal says how the client runs a statement. A replay has the zero value.
type Portal struct {
	// RowLimit is the number of rows that the client has requested so far, or 0 for all.
	RowLimit uint32
	// IsCursor means that the client has requested no row yet.
	IsCursor bool
	// IsInBlock is set within BEGIN and COMMIT, and in a query of several statements.
	IsInBlock bool
}

// IsPartial reports whether the client may fetch some rows after later statements.
func (p Portal) IsPartial() bool { return p.IsCursor || p.RowLimit > 0 }

// newUnfetchedRowError refuses a side effect that PostgreSQL would postpone until its row is fetched, if it ever is.
func newUnfetchedRowError(effect string) error {
	return sqlerr.NewUnsupported("%s for a row that the client has not fetched", effect).WithHint("Run the query without a cursor or a row limit.")
}
