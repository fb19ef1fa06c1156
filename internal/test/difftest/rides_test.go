package difftest

import (
	"fmt"
	"strings"

	"github.com/domicile-db/domicile/internal/tools/workload"
)

const (
	// IDs run from 1 to rideIDCount. Statements also name the next ID, which does not exist.
	rideIDCount = 4
	tripColumns = "home, rider_id, id, driver_home, driver_id, city_id, state, fare_cents"
)

// rideTemplates run at the gateway of HOME. OTHER is any home, ID is a random ID, and CANARY a new personal text.
var rideTemplates = []string{
	"SELECT transfer(HOME, ID, OTHER, ID, {=int8})",
	"SELECT transfer(OTHER, ID, OTHER, ID, 900)",
	"SELECT start_trip(OTHER, ID, ID)",
	"SELECT complete_trip(OTHER, ID, ID)",
	"UPDATE accounts SET balance = balance + {=int8} * 20 WHERE home = HOME AND id = ID",
	"UPDATE cities SET surge_percent = 100 + {=int4} WHERE home = OTHER AND id = ID RETURNING *",
	"UPDATE drivers SET lat = {=float8}, lng = {=float8}, cell_id = ID WHERE home = HOME AND id = ID",
	"UPDATE riders SET name = CANARY, card_token = CANARY WHERE home = HOME AND id = ID RETURNING name",
	"UPDATE riders SET phone = {=varchar} WHERE home = HOME AND id = ID",
	"UPDATE riders SET card_token = NULL WHERE home = OTHER AND id = ID",
	"UPDATE riders SET name = upper(name) || '!' WHERE home = HOME AND id = ID RETURNING name, length(name)",
	"CALL domicile.erase('riders', HOME, ID::bigint)",
	"CALL domicile.erase('riders', OTHER, ID::bigint)",
	"CALL domicile.erase('drivers', HOME, ID::bigint)",
	"DELETE FROM riders WHERE home = HOME AND id = ID AND active_trip IS NOT NULL",
	"SELECT * FROM riders WHERE home = HOME AND id = ID",
	"SELECT id FROM riders WHERE home = HOME AND phone = {=varchar}",
	"SELECT id, name IS NULL FROM riders WHERE home = OTHER",
	"SELECT id, name FROM riders WHERE home = HOME ORDER BY name DESC, id " + orderedSuffix,
	"SELECT id, lat + lng, domicile.disclose(lat > 0) FROM drivers WHERE home = HOME AND cell_id = ID AND available",
	"SELECT id, state, dropoff FROM trips WHERE home = HOME AND rider_id = ID ORDER BY id DESC LIMIT 3 " + orderedSuffix,
	"SELECT r.name, count(t.id), sum(t.fare_cents) FROM riders r LEFT JOIN trips t ON t.home = r.home AND t.rider_id = r.id WHERE r.home = HOME GROUP BY r.name",
	"SELECT c.surge_percent * f.base_cents FROM cities c, global.fare_rules f WHERE c.home = OTHER AND c.id = ID",
}

// rideGenerator expands the words in capitals of a template.
type rideGenerator struct {
	*builder
	canaryCount int
}

func (g *rideGenerator) newGenerator(home, template string) func() statement {
	return func() statement {
		expanded := template
		for _, word := range []string{"HOME", "OTHER", "CANARY", "ID"} {
			for strings.Contains(expanded, word) {
				g.canaryCount++
				value := map[string]string{"HOME": home, "OTHER": g.selectValue("region"), "CANARY": fmt.Sprint("canary-", g.canaryCount),
					"ID": fmt.Sprint(1 + g.IntN(rideIDCount+1))}[word]
				expanded = strings.Replace(expanded, word, g.formatUntypedConstant(value), 1)
			}
		}
		return g.newTemplateGenerator(expanded)()
	}
}

func compareRides(c *comparison) {
	g := &rideGenerator{builder: newBuilder(3)}
	loadRides(c, g)
	// unfinished holds the arguments of trips that may exist. Calls of their steps come in any order.
	var unfinished []string
	for round := range 300 * *scale {
		home := selectOne(g.builder, regions...)
		c.moveSession(home)
		switch percentile := g.IntN(100); {
		case percentile < 25:
			// A repeated trip ID gives 23505, and a missing city or product gives P0002.
			riderID, tripID := 1+g.IntN(rideIDCount), selectOne(g.builder, 1, 10+round, 10+round)
			product := selectOne(g.builder, "economy", "economy", "premium", "premium", "premium", "missing")
			result := c.compare(g.buildRequest(g.newGenerator(home, fmt.Sprintf(
				"SELECT request_trip(HOME, %d, %d, OTHER, ID, ID, '%s', %d, {=float8}, {=float8}, CANARY)", riderID, tripID, product, g.IntN(20)))))
			if result.errorCode == "" && result.lines[1] != "row NULL" {
				unfinished = append(unfinished, fmt.Sprintf("('%s', %d, %d)", home, riderID, tripID))
			}
		case percentile < 55 && len(unfinished) > 0:
			start, complete := g.newGenerator(home, "SELECT start_trip"+unfinished[0]), g.newGenerator(home, "SELECT complete_trip"+unfinished[0])
			if g.sampleChance(30) {
				c.compare(g.buildRequest(selectOne(g.builder, start, complete)))
				continue
			}
			if g.sampleChance(30) {
				c.compare(g.buildRequest(start, complete))
			} else {
				c.compare(g.buildRequest(start))
				c.compare(g.buildRequest(complete))
			}
			unfinished = unfinished[1:]
		default:
			compareRideTemplate(c, g, selectOne(g.builder, rideTemplates...))
		}
	}
	for _, home := range regions {
		c.moveSession(home)
		for _, query := range []string{"* FROM cities", "* FROM city_ledgers", "* FROM accounts", "* FROM riders", "* FROM drivers", "* FROM card_charges",
			tripColumns + ", pickup_lat, pickup_lng, dropoff, requested_at <= now() FROM trips"} {
			c.compare(newSimpleRequest(fmt.Sprintf("SELECT %s WHERE home = '%s'", query, home)))
		}
		c.compare(newSimpleRequest("SELECT " + tripColumns + ", dropoff IS NULL FROM trips"))
	}
	c.requireCoverage("P0002")
}

// compareRideTemplate sometimes runs the statement in a transaction block, followed by a read of what it may have changed.
func compareRideTemplate(c *comparison, g *rideGenerator, template string) {
	// An erasure at another gateway is forwarded to the home, and can share a transaction with nothing.
	if !g.sampleChance(20) || strings.HasPrefix(template, "CALL") {
		c.compare(g.buildRequest(g.newGenerator(c.region, template)))
		return
	}
	c.compare(newSimpleRequest("BEGIN"))
	c.compare(g.buildRequest(g.newGenerator(c.region, template)))
	c.compare(g.buildRequest(g.newGenerator(c.region, "SELECT r.*, a.balance FROM riders r JOIN accounts a USING (home, id) WHERE home = HOME")))
	c.compare(newSimpleRequest(selectOne(g.builder, "COMMIT", "COMMIT", "ROLLBACK")))
}

func loadRides(c *comparison, g *rideGenerator) {
	c.runSetup(workload.RidesSQL)
	c.runSetup("INSERT INTO global.fare_rules VALUES ('economy', 250, 100), ('premium', 500, 175)")
	for _, home := range regions {
		c.moveSession(home)
		var script []string
		for id := 1; id <= rideIDCount; id++ {
			script = append(script, fmt.Sprintf(`INSERT INTO cities VALUES ('%[1]s', %[2]d, 100);
				INSERT INTO city_ledgers VALUES ('%[1]s', %[2]d, 0, 0);
				INSERT INTO accounts VALUES ('%[1]s', %[2]d, %[3]d);
				INSERT INTO riders VALUES ('%[1]s', %[2]d, 'name-%[1]s-%[2]d', 'phone-%[2]d', 'card-%[1]s-%[2]d', %[4]d, NULL);
				INSERT INTO drivers VALUES ('%[1]s', %[2]d, 'driver-%[1]s-%[2]d', 1.5, -2.25, 1, %[2]d, true, 0)`,
				home, id, g.IntN(6000), 1+g.IntN(rideIDCount)))
		}
		c.runSetup(strings.Join(script, ";\n"))
	}
}
