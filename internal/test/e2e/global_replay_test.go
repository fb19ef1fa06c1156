package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestGlobalReplayCommitsNoHomedWrite(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us"}, RTT: devcluster.RTTZalenta}})
	sessions := []client{connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")}
	sessions[0].query(`CREATE TABLE global.budget (id int PRIMARY KEY, spent int); INSERT INTO global.budget VALUES (1, 0);
		CREATE PROCEDURE raise_alert() LANGUAGE sql AS 'SELECT 1';
		CREATE PROCEDURE check_budget() LANGUAGE plpgsql AS $$ BEGIN
			IF (SELECT spent FROM global.budget) > 100 THEN CALL domicile.defer('raise_alert'); END IF;
		END $$`)

	// Both dry runs precede both records, so only the second replay defers the call.
	codes := make(chan string, len(sessions))
	for _, session := range sessions {
		go func() {
			_, err := session.queryAvailable("UPDATE global.budget SET spent = spent + 60; CALL check_budget()")
			codes <- getCode(err)
		}()
	}
	require.ElementsMatch(t, []string{"<nil>", "0A000"}, []string{<-codes, <-codes})
	sessions[0].requireRows("60", "SELECT spent FROM global.budget")
}
