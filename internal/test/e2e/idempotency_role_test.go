package e2e

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestKeyOfAnotherRoleReportsNoSuccess(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE payments (id int); CREATE TABLE global.rates (id int PRIMARY KEY);
		CREATE ROLE mailer; CREATE ROLE billing; GRANT INSERT ON payments, global.rates TO mailer, billing`)
	for key, requests := range map[string][]string{
		"homed":       {"INSERT INTO payments VALUES (1)"},
		"global":      {"INSERT INTO global.rates VALUES (1)"},
		"interactive": {"BEGIN", "INSERT INTO payments VALUES (2)", "SET LOCAL ROLE none", "COMMIT"},
	} {
		t.Run(key, func(t *testing.T) {
			runAsRole := func(role string) string {
				session := connect(t, cluster, "eu-a")
				session.query("SET ROLE " + role + "; SET domicile.idempotency_key = '" + key + "'")
				for _, request := range requests {
					if _, err := session.tryQuery(request); err != nil {
						var failure *pgconn.PgError
						require.ErrorAs(t, err, &failure)
						return failure.Code + " " + failure.ConstraintName
					}
				}
				return ""
			}
			for _, step := range [][2]string{{"mailer", ""}, {"billing", "23505 domicile.key_owner"}, {"mailer", "23505 domicile.idempotency_key"}} {
				var outcome string
				waitUntil(t, "the home is available", func() bool {
					outcome = runAsRole(step[0])
					return outcome != "55R01 "
				})
				require.Equal(t, step[1], outcome)
			}
		})
	}
	connect(t, cluster, "eu-a").requireRows("1;2", "SELECT id FROM payments ORDER BY id")
}
