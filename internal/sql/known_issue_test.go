package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/test/knownissues"
)

func TestKnownIssueF2274(t *testing.T) {
	d := newOrdersDatabase(t, clusterversion.Max)
	d.mustExecute("CREATE TABLE marks (home region, id int, note int, PRIMARY KEY (home, id)); INSERT INTO marks VALUES ('eu', 1, 0)")
	run := d.startTransaction("UPDATE marks m SET note = 1 WHERE home = 'eu' AND EXISTS (SELECT FROM orders o WHERE o.home = m.home AND o.id = m.id AND o.id > 0)", Reconnaissance)
	require.NoError(t, run.err)
	var violation string
	if rowCount := run.attempt.budget.RowCount; rowCount > 100 {
		violation = fmt.Sprintf("the update of one row reads %d rows", rowCount)
	}
	knownissues.RequireViolation(t, "F2274", violation, `^the update of one row reads`)
}
