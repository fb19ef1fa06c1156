package e2e

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestWriteBesideCopyTimesOutInACut(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}}})
	administrator := connect(t, cluster, "eu-a")
	administrator.query("CREATE TABLE totals (home region, id int, amount int, PRIMARY KEY (home, id)); CREATE TABLE samples (id int)")
	administrator.query("INSERT INTO totals VALUES ('eu', 1, 0), ('br', 1, 0)")
	const update = "UPDATE totals SET amount = 1 WHERE home IN ('eu', 'br') AND id = 1"

	for text, rows := range map[string]string{
		update + "; COPY (SELECT 1) TO STDOUT": "1\n", update + "; COPY samples FROM STDIN": "1\n", "COPY samples FROM STDIN; " + update: "1\n",
		"COPY totals FROM STDIN": "eu\t2\t0\nbr\t2\t0\n",
	} {
		writer := connect(t, cluster, "eu-a")
		writer.query("SET statement_timeout = '2s'")
		// A gateway that notices the cut first refuses the write.
		for code := ""; code != "40003"; {
			require.NoError(t, cluster.Heal(t.Context()))
			waitUntil(t, "both homes commit", func() bool {
				_, err := administrator.tryQuery(update + "; DELETE FROM totals WHERE home IN ('eu', 'br') AND id = 2")
				return err == nil
			})
			require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			_, err := writer.PgConn().CopyFrom(ctx, strings.NewReader(rows), text)
			cancel()
			code = getCode(err)
			require.Contains(t, []string{"40003", "55R01", "57014"}, code, text)
		}
	}
}
