package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransactionInDoubtLosesAnErasedValueThatItsClientSentBack(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu", "br")
	c.writer.query(`CREATE TABLE fees (home region, id int, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, person_id bigint, holder personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people)`)
	// A commit then reserves a position one link delay ahead, so an erasure right after its submission precedes it.
	const delay = 400 * time.Millisecond
	eraser := connect(t, c.Cluster, "eu-a")
	eraser.query("SET statement_timeout = '4s'")
	countPending := func() float64 { return readMetric(t, c.GetNode("eu-b"), "domicile_pending_transactions") }
	var erased []string
	var erasedID, keptID int
	waitUntil(t, "an erasure precedes two transactions in doubt", func() bool {
		erasedID, keptID = keptID+1, keptID+2
		erased = c.insertPerson(erasedID)
		c.insertPerson(keptID)
		require.NoError(t, c.Heal(t.Context()))
		require.NoError(t, c.Delay(t.Context(), "br", delay))
		c.writer.query(fmt.Sprintf("INSERT INTO fees VALUES ('br', -%d)", keptID))
		commitErrors, mayCommit := make(chan error, 2), make(chan struct{})
		for _, id := range []int{erasedID, keptID} {
			client := connect(t, c.Cluster, "eu-b")
			client.continueSession(c.writer)
			client.query("BEGIN")
			name := client.query(fmt.Sprintf("SELECT name FROM people WHERE home = 'eu' AND id = %d", id))
			client.query(fmt.Sprintf("INSERT INTO cards VALUES ('eu', 100 + %d, %[1]d, '%s'); INSERT INTO fees VALUES ('br', %[1]d)", id, name))
			client.query("SET statement_timeout = '4s'")
			go func() {
				<-mayCommit
				_, err := client.tryQuery("COMMIT")
				commitErrors <- err
			}()
		}
		close(mayCommit)
		waitUntil(t, "both transactions are sequenced in eu", func() bool { return countPending() >= 2 || len(commitErrors) > 0 })
		_, erasureErr := eraser.tryQuery(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", erasedID))
		// The records should reach br, so that they are replayed after the heal.
		time.Sleep(delay)
		require.NoError(t, c.Cut(t.Context(), "eu", ""))
		firstCode, secondCode := getCode(<-commitErrors), getCode(<-commitErrors)
		return firstCode == "40003" && secondCode == "40003" && erasureErr == nil && countPending() >= 2
	})
	for _, zone := range euZones {
		c.waitForPurge(zone, erased)
	}

	require.NoError(t, c.Heal(t.Context()))
	for _, zone := range euZones {
		reader := connect(t, c.Cluster, zone)
		var cards string
		waitUntil(t, "both transactions are decided in "+zone, func() bool {
			var err error
			cards, err = reader.tryQuery(fmt.Sprintf("SELECT holder FROM cards WHERE home = 'eu' AND person_id >= %d", erasedID))
			return err == nil
		})
		t.Logf("cards in %s: %q", zone, cards)
		require.Contains(t, []string{"", fmt.Sprintf("canary-%d-name", keptID)}, cards)
		require.Zero(t, readMetric(t, c.GetNode(zone), "domicile_missing_personal_values_total"))
	}
}
