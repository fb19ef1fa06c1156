package globallog

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// VisitNewestChanges calls visit with each write that has opened the newest era, and the row that it has replaced. The time of
// position is the start of the era. The previous era must not have been dropped.
func (h *History) VisitNewestChanges(visit func(position txn.Position, write workspace.Write, previous row.Row)) {
	newest, written := h.eras[len(h.eras)-1], map[string]row.Row{}
	for _, c := range newest.changes {
		previous, isWritten := written[string(c.Key)]
		if !isWritten {
			previous, _ = h.eras[len(h.eras)-2].snapshot.rows.Get(string(c.Key))
		}
		written[string(c.Key)], c.position.Time = c.Row, newest.start.Time
		visit(c.position, c.Write, previous)
	}
}
