package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// A pooler in transaction mode can give the key of one client to the write of another.
func TestKeyOfAnotherRequestReportsNoSuccess(t *testing.T) {
	t.Parallel()
	const duplicate, otherRequest = "23505 domicile.idempotency_key", "22023 domicile.key_request"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE payments (id int PRIMARY KEY, note text); CREATE TABLE global.rates (id int PRIMARY KEY);
		CREATE TABLE riders (id int PRIMARY KEY, name personal.text, initial text)`)
	// Each # becomes 1 in the original and in its resend, and 2 in the other request.
	for name, each := range map[string]struct {
		requests         []string
		otherRequestCode string
	}{
		"argument":     {[]string{"INSERT INTO payments VALUES (1#)"}, otherRequest},
		"second write": {[]string{"INSERT INTO payments VALUES (20); INSERT INTO payments VALUES (2#)"}, otherRequest},
		"hash":         {[]string{"INSERT INTO payments VALUES (30, md5('phone #'))"}, otherRequest},
		"interactive":  {[]string{"BEGIN", "SELECT count(*) FROM payments", "INSERT INTO payments VALUES (4#)", "INSERT INTO payments VALUES (40)", "COMMIT"}, otherRequest},
		"global":       {[]string{"INSERT INTO global.rates VALUES (#)"}, otherRequest},
		"definition":   {[]string{"CREATE ROLE clerk# PASSWORD 'secret'"}, otherRequest},
		"personal":     {[]string{"INSERT INTO riders VALUES (1, 'Rosalind #')"}, duplicate},
		"repeated":     {[]string{"INSERT INTO riders VALUES (2, 'Rosalind Franklin #', domicile.disclose(left('Rosalind Franklin #', 1)))"}, duplicate},
		"staged":       {[]string{"INSERT INTO payments VALUES (50); ALTER TABLE payments ADD column# int"}, otherRequest},
	} {
		t.Run(name, func(t *testing.T) {
			sendRequest := func(number int) string {
				session := connect(t, cluster, "eu-a")
				session.query("SET domicile.idempotency_key = '" + name + "'")
				for _, request := range each.requests {
					if _, err := session.tryQuery(strings.ReplaceAll(request, "#", fmt.Sprint(number))); err != nil {
						var failure *pgconn.PgError
						require.ErrorAs(t, err, &failure)
						return failure.Code + " " + failure.ConstraintName
					}
				}
				return ""
			}
			var outcome string
			waitUntil(t, "the home is available", func() bool {
				outcome = sendRequest(1)
				return outcome != "55R01 "
			})
			require.Equal(t, []string{"", each.otherRequestCode, duplicate}, []string{outcome, sendRequest(2), sendRequest(1)})
		})
	}
	session := connect(t, cluster, "eu-a")
	session.query("SET domicile.idempotency_key = 'argument'")
	_, err := session.tryQuery("INSERT INTO refunds VALUES (1)")
	require.ErrorContains(t, err, "42P01", "a request that cannot compile is no duplicate of another")
	session.requireRows("11;20;21;30;40;41;50", "SELECT id FROM payments ORDER BY id")
}
