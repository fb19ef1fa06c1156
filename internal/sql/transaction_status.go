package sql

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

var transactionStatusRoutine = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("transaction_status", value.Text, defineInput("id", value.Text)), Run: fetchTransactionStatus,
	Group: catalog.PublicGrantee,
}

// fetchTransactionStatus cannot run in a sequenced transaction: its result is not a function of the logs
// at a position, so replicas would disagree.
func fetchTransactionStatus(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.Mode != eval.ReadOnly || c.FetchTransactionStatus == nil {
		return value.Null, sqlerr.NewUnsupported("domicile.transaction_status in a transaction that writes")
	}
	if arguments[0].IsNull() {
		return value.Null, nil
	}
	status, err := c.FetchTransactionStatus(arguments[0].GetText())
	return value.NewText(status), err
}
