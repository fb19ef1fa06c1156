package sql

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

func init() { pgcatalog.ListQueuedCallScripts = listQueuedCallScripts }

// listQueuedCallScripts returns, for each queued call of every home, the statements that queue it again.
func listQueuedCallScripts(c *eval.Context) (scripts []string, err error) {
	if role, err := c.Catalog.ResolvePrincipal(c.Role); err != nil || !role.IsSuperuser {
		return nil, err
	}
	for home := range c.GetWorld() {
		for awaited := range c.GetWorld() + 1 {
			err := c.Store.Scan(NewCallQueueSpan(home, awaited), 0, func(_ txn.Key, stored row.Row) (bool, error) {
				call := DecodeDeferredCall(stored)
				arguments := parser.QuoteString(quoteIdentifier(cmp.Or(call.schema, "public")) + "." + quoteIdentifier(call.name))
				if len(call.arguments) > 0 {
					arguments += ", " + formatArguments(call.arguments)
				}
				scripts = append(scripts, "SET LOCAL ROLE "+quoteIdentifier(principal.Decode(call.Role).GetCurrentUser())+
					"; SET LOCAL TIME ZONE "+parser.QuoteString(cmp.Or(call.TimeZone, "UTC"))+"; CALL domicile.defer("+arguments+")")
				return true, nil
			})
			if err != nil {
				return nil, err
			}
		}
	}
	return scripts, nil
}
