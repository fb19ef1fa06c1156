package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestRetryDrawsNoValueThatItsOwnSetvalRewound(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	for _, test := range []struct{ name, base, write, expectedCode, expectedRows string }{
		{"more draws before a rewind", "1", "INSERT INTO pending VALUES (4)", "40001", "0|0"},
		{"the same draws before a rewind", "1", "UPDATE pending SET id = id + 10", "", "3|3"},
		{"more draws before a forward setval", "900000", "INSERT INTO pending VALUES (4)", "", "4|4"},
	} {
		t.Run(test.name, func(t *testing.T) {
			session := connect(t, cluster, "eu-a")
			session.query("DROP TABLE IF EXISTS pending, invoices; DROP SEQUENCE IF EXISTS numbers")
			session.query("CREATE SEQUENCE numbers; CREATE TABLE pending (id int); CREATE TABLE invoices (number int); INSERT INTO pending VALUES (1), (2), (3)")
			// The draw after setval publishes it before the barrier.
			_, err := session.queryAcrossWrite(cluster, "INSERT INTO invoices SELECT nextval('numbers') FROM pending;"+
				"SELECT setval('numbers', "+test.base+"), nextval('numbers');"+barrierStatement, test.write)
			session.requireRows(test.expectedRows, "SELECT count(*), count(DISTINCT number) FROM invoices")
			if test.expectedCode == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, "SQLSTATE "+test.expectedCode)
			}
		})
	}
}
