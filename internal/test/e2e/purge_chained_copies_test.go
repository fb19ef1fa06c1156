package e2e

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// All copies write person 0, so each but the first waits for another one in doubt.
func TestCopyBehindAnotherInDoubtLosesOnlyItsErasedValues(t *testing.T) {
	t.Parallel()
	const copierCount, delay = 3, 400 * time.Millisecond
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}, NodesPerZone: 2, PurgeDeadline: purgeDeadline}}))
	c.writer.query(`CREATE TABLE fees (home region, id int, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, person_id bigint, holder personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people)`)
	var erased []string
	var keptID int
	waitUntil(t, "two erasures precede copies in doubt", func() bool {
		require.NoError(t, c.Heal(t.Context()))
		erased, keptID = nil, keptID+copierCount+1
		c.insertPerson(keptID)
		var copiers, erasers [copierCount]client
		var canaries [copierCount][]string
		for i := range copierCount {
			canaries[i], copiers[i], erasers[i] = c.insertPerson(keptID+1+i), connect(t, c.Cluster, "eu-a"), connect(t, c.Cluster, "eu-a")
			copiers[i].query("SET statement_timeout = '4s'")
			erasers[i].query("SET statement_timeout = '4s'")
		}
		// A copy then reserves a position one link delay ahead, so an erasure right after its submission precedes it.
		require.NoError(t, c.Delay(t.Context(), "br", delay))
		for i := range copierCount {
			_, err := c.writer.queryAvailable(fmt.Sprintf("INSERT INTO fees VALUES ('br', %d); UPDATE people SET score = 0 WHERE home = 'eu' AND id = 0", -keptID-i))
			require.NoError(t, err)
		}
		var copyErrors, erasureErrors [copierCount]error
		var group sync.WaitGroup
		for i := range copierCount {
			id := keptID + 1 + i
			group.Go(func() {
				_, copyErrors[i] = copiers[i].tryQuery(fmt.Sprintf(`UPDATE people SET score = score * 2 + 1 WHERE home = 'eu' AND id = 0;
					INSERT INTO cards SELECT home, id + 1000 * %[1]d, id, name FROM people WHERE home = 'eu' AND id IN (%[1]d, %[2]d);
					INSERT INTO fees VALUES ('br', %[1]d)`, id, keptID))
			})
			group.Go(func() {
				time.Sleep(delay / 3)
				_, erasureErrors[i] = erasers[i].tryQuery(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", id))
			})
		}
		// The records should reach br, so that they commit after the heal.
		time.Sleep(delay + delay/2)
		require.NoError(t, c.Cut(t.Context(), "eu", ""))
		group.Wait()
		for i := range copierCount {
			if erasureErrors[i] == nil && getCode(copyErrors[i]) == "40003" {
				erased = append(erased, canaries[i][0])
			}
		}
		return len(erased) >= 2
	})
	for _, zone := range euZones {
		c.waitForPurge(zone+"-1", erased)
		c.waitForPurge(zone+"-2", erased)
	}

	require.NoError(t, c.Heal(t.Context()))
	for _, zone := range euZones {
		var counts string
		waitUntil(t, "the copies are decided", func() bool {
			var err error
			counts, err = connect(t, c.Cluster, zone).tryQuery(fmt.Sprintf(`SELECT count(*) FILTER (WHERE holder IS DISTINCT FROM 'canary-%d-name'), count(*)
				FROM cards WHERE home = 'eu' AND person_id = %[1]d`, keptID))
			return err == nil
		})
		t.Logf("%s has wrong|all cards: %s", zone, counts)
		require.Regexp(t, `^0\|`, counts)
		require.Zero(t, readMetric(t, c.GetNode(zone), "domicile_missing_personal_values_total"))
	}
}
