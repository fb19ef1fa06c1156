package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSnapshotMovesOnlyIfEarlierResultsHold(t *testing.T) {
	t.Parallel()
	const (
		routineFormat = "CREATE OR REPLACE FUNCTION get_scale() RETURNS int LANGUAGE sql AS 'SELECT %d'"
		read          = "SELECT balance FROM wallets"
	)
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTZalenta}})

	for scale, definition := range map[int]string{1: "ALTER TABLE wallets ADD note text", 100: fmt.Sprintf(routineFormat, 100)} {
		migration := "UPDATE wallets SET balance = 500;" + definition
		openSessions := func(t *testing.T) (migrator, reader client) {
			migrator, reader = connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
			reader.query("DROP TABLE IF EXISTS wallets; CREATE TABLE wallets (balance int);" + fmt.Sprintf(routineFormat, 1))
			reader.query("INSERT INTO wallets VALUES (5)")
			return migrator, reader
		}

		for text, expectedCode := range map[string]string{"SELECT pg_advisory_xact_lock(1);": "40001", "RESET domicile.read_mode;": "25001"} {
			t.Run(fmt.Sprint(text, scale), func(t *testing.T) {
				migrator, reader := openSessions(t)
				reader.requireRows("1", "BEGIN; SET domicile.read_mode = session; SELECT get_scale()")
				migrator.query("SELECT pg_advisory_xact_lock(1);" + migration)
				if scale == 1 {
					reader.requireRows("500", text+read)
				} else {
					reader.requireCode(expectedCode, text+read)
				}
			})
		}

		// Each query has one result for both scales, so only its calls of session functions differ.
		for _, query := range []string{"SELECT pg_advisory_xact_lock(get_scale() + 1)", "DO $$BEGIN IF get_scale() = 1 THEN PERFORM pg_advisory_xact_lock(2); END IF; END$$"} {
			t.Run(fmt.Sprint(query, scale), func(t *testing.T) {
				migrator, reader := openSessions(t)
				reader.query("BEGIN;" + query)
				migrator.query("SELECT pg_advisory_xact_lock(1);" + migration)
				if text := "SELECT pg_advisory_xact_lock(1);" + read; scale == 1 {
					reader.requireRows("500", text)
				} else {
					reader.requireCode("40001", text)
				}
			})
		}

		t.Run(fmt.Sprint("during a staged change ", scale), func(t *testing.T) {
			migrator, reader := openSessions(t)
			migrationErrors := make(chan error, 1)
			go func() {
				_, err := migrator.queryAvailable(migration)
				migrationErrors <- err
			}()
			for len(migrationErrors) == 0 {
				seenScale, _ := reader.tryQuery("BEGIN; SELECT get_scale()")
				if balance, err := reader.tryQuery(read); err == nil {
					require.Contains(t, []string{"1|5", fmt.Sprint(scale, "|500")}, seenScale+"|"+balance)
				} else if scale == 1 {
					require.NotEqual(t, "40001", getCode(err))
				}
				reader.query("ROLLBACK")
			}
			require.NoError(t, <-migrationErrors)
		})
	}
}
