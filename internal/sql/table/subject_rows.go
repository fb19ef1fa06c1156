package table

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ScanSubject calls visit with each row that Erase would reach for the same arguments. The caller needs SELECT on their tables,
// and a gateway of their home.
func ScanSubject(ctx *eval.Context, subject *catalog.Table, home, id value.Value, visit func(*catalog.Table, []value.Value) error) error {
	authorize := func(definition *catalog.Table) error {
		return ctx.Catalog.Authorize(ctx.Role, catalog.Requirement{Table: definition, Privileges: catalog.Select})
	}
	if err := authorize(subject); err != nil {
		return err
	}
	owner, id, err := resolveErasableSubject(ctx, ctx.Catalog, subject, home, id)
	if err != nil {
		return err
	} else if owner != ctx.Home {
		return sqlerr.New(sqlerr.InsufficientPrivilege, "a data subject of home %q cannot be exported in region %q", ctx.GetHomeName(owner), ctx.GetHomeName(ctx.Home)).
			WithHint("Run the statement at a gateway of %q.", ctx.GetHomeName(owner))
	}
	return VisitOwnedSpans(ctx, ctx.Catalog, subject, owner, id, nil, func(definition *catalog.Table, span txn.Span) error {
		if err := authorize(definition); err != nil {
			return err
		}
		t := newTable(definition)
		return ctx.Store.Scan(span, kv.WithPersonal, func(key txn.Key, encoded row.Row) (bool, error) {
			if err := ctx.ChargeRow(); err != nil {
				return false, err
			}
			return true, visit(definition, t.decodeAll(ctx, Stored{key, encoded}))
		})
	})
}
