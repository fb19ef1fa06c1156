package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCopyFromNeedsInsertPrivilege(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE vaults (id int, n serial); CREATE TABLE global.rates (id int PRIMARY KEY);
		CREATE ROLE visitor; CREATE ROLE loader; GRANT SELECT ON vaults TO visitor; GRANT INSERT ON vaults, global.rates TO loader`)
	for _, testCase := range []struct{ setup, text, expectedCode string }{
		{"SET ROLE visitor", "COPY vaults (id) FROM STDIN", "42501"},
		{"SET ROLE visitor", "COPY global.rates FROM STDIN", "42501"},
		{"BEGIN; SELECT count(*) FROM vaults; SET ROLE visitor", "COPY vaults (id) FROM STDIN", "42501"},
		{"BEGIN; REVOKE INSERT ON vaults FROM loader; SET ROLE loader", "COPY vaults (id) FROM STDIN", "42501"},
		{"SET ROLE loader", "COPY vaults (id) FROM STDIN", "<nil>"},
		{"SET ROLE loader", "COPY global.rates FROM STDIN", "<nil>"},
		{"SET ROLE visitor", "RESET ROLE; COPY vaults (id) FROM STDIN", "<nil>"},
		{"SET ROLE loader; SET domicile.read_mode = 'stale'", "COPY vaults (id) FROM STDIN", "<nil>"},
		{"BEGIN", "GRANT INSERT ON vaults TO visitor; SET ROLE visitor; COPY vaults (id) FROM STDIN", "<nil>"},
		{"BEGIN", "GRANT loader TO visitor; SET ROLE visitor; COPY vaults (id) FROM STDIN", "<nil>"},
	} {
		c := connect(t, cluster, "eu-b")
		c.query(testCase.setup)
		_, err := c.PgConn().CopyFrom(t.Context(), strings.NewReader(""), testCase.text)
		require.Equal(t, testCase.expectedCode, getCode(err), testCase)
		c.query("ROLLBACK")
	}
}
