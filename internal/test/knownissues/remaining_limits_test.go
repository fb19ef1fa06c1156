package knownissues

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

func salvageRegionThatMissedSetval(c *cluster) string {
	eu, us := c.openSession("eu"), c.openSession("us")
	eu.runSQL("CREATE TABLE products (home region, id serial, PRIMARY KEY (home, id))", "INSERT INTO products SELECT 'eu', id FROM generate_series(70001, 70100) id")
	us.continueSession(eu)
	c.isolateNodes("eu")
	us.runSQL("SELECT setval('products_id_seq', 70100)")
	c.applyToNodes(c.Kill, "eu", "us", "br")
	report, _ := c.salvageRegion()
	if strings.Contains(report, "holds 70100, which is past its counter") {
		return "the sequence would draw the exported keys"
	}
	return ""
}

func repeatValueAfterADump(c *cluster) string {
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE seeded_riders (id int PRIMARY KEY, phone personal.text, label text)")
	s.runSQL("SET check_function_bodies = off; SET row_security = off; SET search_path = public")
	// The settings alone exempt single words, and a marker of a dump exempts all values.
	const word = "Wolfeschlegel"
	return probeRepeatedValue(s, func() error {
		_, err := s.trySQL("INSERT INTO public.seeded_riders VALUES (1, '" + word + "', '" + word + "')")
		return err
	}, word, "SELECT label FROM seeded_riders")
}

func requestStatusOfSpare(c *cluster) string {
	name, err := c.AddNode(c.t.Context(), "eu-a", true)
	require.NoError(c.t, err)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, c.GetNode(name).HTTPURL+"/status", nil)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	if response.StatusCode != http.StatusOK {
		return fmt.Sprintf("the spare answers %d", response.StatusCode)
	}
	return ""
}

func connectToListOfHostsInCut(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE rides (id int)")
	config, err := pgx.ParseConfig(c.GetNode("eu-a").SQLURL)
	require.NoError(c.t, err)
	next, err := pgx.ParseConfig(c.GetNode("eu-b").SQLURL)
	require.NoError(c.t, err)
	config.Fallbacks = []*pgconn.FallbackConfig{{Host: next.Host, Port: next.Port}}
	c.isolateNodes("eu-a")
	c.openSession("eu-b").runSQL("INSERT INTO rides VALUES (1)")
	connection, err := pgx.ConnectConfig(c.t.Context(), config)
	require.NoError(c.t, err)
	defer func() { _ = connection.Close(c.t.Context()) }()
	_, err = connection.Exec(c.t.Context(), "SELECT count(*) FROM rides")
	return describeError(err)
}

func findStandbyInCut(c *cluster) string {
	c.openSession("eu").runSQL("CREATE TABLE rides (id int)")
	c.isolateNodes("eu-a")
	isStandby := func(selector string) bool {
		connection, err := pgx.Connect(c.t.Context(), c.GetNode(selector).SQLURL)
		require.NoError(c.t, err)
		defer func() { _ = connection.Close(c.t.Context()) }()
		return connection.PgConn().ParameterStatus("in_hot_standby") == "on"
	}
	if pollCondition(15*time.Second, func() bool { return isStandby("eu-a") && !isStandby("eu-b") }) {
		return "the isolated node is the only standby"
	}
	return ""
}

func repeatMemberOfStoredDocument(c *cluster) string {
	const email = "ada.lovelace.1815@example.com"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE contacts (id int PRIMARY KEY, details personal.jsonb, note text)")
	s.runSQL(`INSERT INTO contacts VALUES (1, '{"email": "` + email + `"}')`)
	return probeRepeatedValue(s, func() error {
		_, err := s.trySQL("BEGIN", "SELECT details FROM contacts WHERE id = 1", "UPDATE contacts SET note = '"+email+"' WHERE id = 1", "COMMIT")
		return err
	}, email, "SELECT note FROM contacts")
}

func repeatFieldOfRowText(c *cluster) string {
	const email = "grace.hopper.1906@example.com"
	s := c.openSession("eu")
	s.runSQL("CREATE TABLE recipients (id int PRIMARY KEY, email personal.text, note text)", "INSERT INTO recipients VALUES (1, '"+email+"')")
	return probeRepeatedValue(s, func() error {
		_, err := s.trySQL("BEGIN", "SELECT r::text FROM recipients r WHERE id = 1", "UPDATE recipients SET note = '"+email+"' WHERE id = 1", "COMMIT")
		return err
	}, email, "SELECT note FROM recipients")
}

var distantRegions = &devcluster.Settings{Regions: []string{"eu", "au"}, RTT: devcluster.RTTZalenta}

func copyHotValueFromAbroad(c *cluster) string {
	eu, au := c.openSession("eu"), c.openSessionWithTimeout("au", 1500*time.Millisecond)
	eu.runSQL(`CREATE TABLE riders (home region, id int, location personal.text, PRIMARY KEY (home, id));
		CREATE TABLE trips (home region, rider_id int, id int, location personal.text, PRIMARY KEY (home, rider_id, id), FOREIGN KEY (home, rider_id) REFERENCES riders)`)
	eu.runSQL("INSERT INTO riders VALUES ('eu', 1, 'first location'); INSERT INTO trips SELECT 'eu', 1, id FROM generate_series(1, 8) id")
	au.continueSession(eu)
	var isDone atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for index := 0; !isDone.Load(); index++ {
			_, _ = eu.trySQL(fmt.Sprintf("UPDATE riders SET location = 'location %d' WHERE home = 'eu' AND id = 1", index))
		}
	})
	var err error
	for attemptCount := 0; attemptCount < 5 && err == nil; attemptCount++ {
		_, err = au.trySQL("UPDATE trips SET location = (SELECT location FROM riders WHERE home = 'eu' AND id = 1) WHERE home = 'eu' AND rider_id = 1")
	}
	isDone.Store(true)
	writer.Wait()
	return describeError(err)
}
