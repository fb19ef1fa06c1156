package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

const grantRides = `CREATE ROLE services IN ROLE domicile_read_personal; CREATE USER app IN ROLE services;
	GRANT ALL ON ALL TABLES IN SCHEMA public, global TO services`

// The gateway authorized the program, but a REVOKE is sequenced before it.
func TestReplayChecksPrivilegesAtItsPosition(t *testing.T) {
	d := newRidesDatabase(t)
	d.mustExecute(grantRides)
	admin := d.role
	for _, role := range []string{"app", principal.Principal{User: "app", Role: "services"}.Encode()} {
		d.role = role
		const update = "UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = 1"
		d.mustExecute(update)
		run := d.startTransaction(update, Reconnaissance)
		require.NoError(t, run.err)
		d.role = admin
		d.mustExecute("REVOKE services FROM app")
		_, _, err := d.replayRun(run)
		require.True(t, sqlerr.HasCode(err, sqlerr.InsufficientPrivilege), err)
		d.mustExecute("GRANT services TO app")
	}
}

func TestLockingClausesAndConflictTargetsNeedPrivileges(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE readable (id int PRIMARY KEY); CREATE TABLE lockable (id int); CREATE TABLE insertable (id int PRIMARY KEY)")
	d.mustExecute("CREATE ROLE clerk LOGIN; GRANT SELECT ON readable, lockable TO clerk; GRANT UPDATE ON lockable TO clerk; GRANT INSERT ON insertable TO clerk")
	d.role = "clerk"
	for _, text := range []string{
		"SELECT FROM readable FOR UPDATE", "SELECT FROM (SELECT FROM readable) s FOR KEY SHARE",
		"INSERT INTO insertable VALUES (1) ON CONFLICT (id) DO NOTHING",
	} {
		require.Contains(t, d.sequenceScript(text), "42501", text)
	}
	d.mustExecute("SELECT FROM readable, lockable FOR UPDATE OF lockable")
	d.mustExecute("INSERT INTO insertable VALUES (1) ON CONFLICT DO NOTHING")
}

func BenchmarkAuthorize(b *testing.B) {
	d := newRidesDatabase(b)
	d.mustExecute(grantRides)
	p, err := d.prepareText("SELECT complete_trip($1, $2, $3)")
	require.NoError(b, err)
	x := newExecution()
	x.Catalog = d.loadCatalog()
	for name, role := range map[string]string{"superuser": "domicile", "member": "app", "unregistered": d.role} {
		b.Run(name, func(b *testing.B) {
			for x.Role = role; b.Loop(); {
				if err := p.compiled.authorizeRole(x.Catalog, x.Role); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	b.Run("uncached", func(b *testing.B) {
		for b.Loop() {
			if err := x.Catalog.Authorize("app", p.compiled.requirements...); err != nil {
				b.Fatal(err)
			}
		}
	})
}
