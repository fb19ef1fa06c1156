package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCopyInDoubtLosesOnlyTheValuesThatDeriveFromErasedOnes(t *testing.T) {
	t.Parallel()
	c := startPurgeCluster(t, "eu", "br")
	c.writer.query(`CREATE TABLE fees (home region, id int, PRIMARY KEY (home, id));
		CREATE TABLE cards (home region, id bigint, person_id bigint, holder personal.text, PRIMARY KEY (home, id),
			CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people)`)
	// The copy then reserves a position one link delay ahead, so an erasure right after its submission precedes it.
	const delay = 400 * time.Millisecond
	copier, eraser := connect(t, c.Cluster, "eu-b"), connect(t, c.Cluster, "eu-a")
	copier.query("SET statement_timeout = '4s'")
	eraser.query("SET statement_timeout = '4s'")
	var erased []string
	var erasedID, keptID int
	waitUntil(t, "an erasure precedes a copy in doubt", func() bool {
		erasedID, keptID = keptID+1, keptID+2
		erased = c.insertPerson(erasedID)
		c.insertPerson(keptID)
		require.NoError(t, c.Heal(t.Context()))
		require.NoError(t, c.Delay(t.Context(), "br", delay))
		c.writer.query(fmt.Sprintf("INSERT INTO fees VALUES ('br', %d)", keptID))
		copier.continueSession(c.writer)
		countPending := func() float64 { return readMetric(t, c.GetNode("eu-b"), "domicile_pending_transactions") }
		copyErrors := make(chan error, 1)
		go func() {
			_, err := copier.tryQuery(fmt.Sprintf(`INSERT INTO cards SELECT home, id + 100, id, name FROM people WHERE home = 'eu' AND id IN (%d, %d);
				INSERT INTO notes VALUES ('eu', %[2]d, 2, 'argument'); INSERT INTO fees VALUES ('br', %[1]d)`, erasedID, keptID))
			copyErrors <- err
		}()
		waitUntil(t, "the copy is sequenced in eu", func() bool { return countPending() > 0 || len(copyErrors) > 0 })
		_, erasureErr := eraser.tryQuery(fmt.Sprintf("CALL domicile.erase('people', 'eu', %d)", erasedID))
		// The record should reach br, so that it commits after the heal.
		time.Sleep(delay)
		require.NoError(t, c.Cut(t.Context(), "eu", ""))
		return getCode(<-copyErrors) == "40003" && erasureErr == nil && countPending() > 0
	})
	for _, zone := range euZones {
		c.waitForPurge(zone, erased)
	}

	require.NoError(t, c.Heal(t.Context()))
	var body, expected string
	waitUntil(t, "the copy is decided", func() bool {
		var err error
		for _, zone := range euZones {
			if err == nil {
				body, err = connect(t, c.Cluster, zone).tryQuery(fmt.Sprintf("SELECT body FROM notes WHERE home = 'eu' AND person_id = %d AND id = 2", keptID))
			}
		}
		return err == nil
	})
	if body == "argument" {
		expected = fmt.Sprintf("NULL;canary-%d-name", keptID)
	}
	t.Logf("cards: %q", expected)
	for _, zone := range euZones {
		connect(t, c.Cluster, zone).requireRows(expected, fmt.Sprintf("SELECT holder FROM cards WHERE home = 'eu' AND person_id >= %d ORDER BY id", erasedID))
		require.Zero(t, readMetric(t, c.GetNode(zone), "domicile_missing_personal_values_total"))
	}
}
