package erasure

import (
	"strings"
	"sync"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ScanView implements domicile.erasures, which lists the erasures of the gateway's home. It cannot run in a sequenced
// transaction, since pending_nodes is not a function of the logs.
func ScanView(c *eval.Context, emit func(...value.Value) error) error {
	if c.Mode != eval.ReadOnly || c.ListPendingNodes == nil {
		return sqlerr.NewUnsupported("domicile.erasures in a transaction that writes")
	}
	home := value.NewText(c.GetHomeName(c.Home))
	findUnrecorded := sync.OnceValues(c.FindUnrecordedErasures)
	for _, span := range [...]txn.Span{NewPurgedSpan(c.Home), NewPendingSpan(c.Home)} {
		err := c.Store.Scan(span, 0, func(key txn.Key, stored row.Row) (bool, error) {
			e, purgedAt, pendingNodes := DecodeRow(stored), value.Null, ""
			acknowledgedAt := value.NewTimestamptzFromTime(e.AcknowledgedAt)
			if e.PurgedAt != 0 {
				purgedAt = value.NewTimestamptzFromTime(e.PurgedAt)
			} else {
				if isUnrecorded, err := findUnrecorded(); err != nil {
					return false, err
				} else if isUnrecorded[string(key)] {
					acknowledgedAt = value.Null
				}
				pendingNodes = strings.Join(c.ListPendingNodes(e.AcknowledgedAt), ",")
			}
			return true, emit(value.NewText(e.SubjectTable), home, value.NewText(e.SubjectID), acknowledgedAt, purgedAt, value.NewText(pendingNodes))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
