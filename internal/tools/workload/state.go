package workload

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"sync"

	"github.com/cespare/xxhash/v2"
)

const (
	// idsPerScan keeps every statement far below the statement timeout and the lifetime of a snapshot.
	idsPerScan            = 10_000
	scanSessionsPerRegion = 6
)

// countScanSessions lets scans get faster with the cluster's size.
func (t *Target) countScanSessions(regionIndex int) int {
	return max(scanSessionsPerRegion, 2*len(t.Regions[regionIndex].GatewayURLs))
}

type ledger struct{ TripCount, FeeCents int64 }

type riderRow struct{ accountID, activeTrip int64 }

type driverRow struct {
	cellID, earningsCents int64
	isAvailable           bool
}

type tripRow struct {
	riderID, driverID, cityID, fareCents int64
	driverHome                           string
	state                                tripState
}

type chargeRow struct {
	amountCents  int64
	hasCardToken bool
}

// tableSummary identifies the shared columns of one table's rows in one home, whatever their order.
type tableSummary struct {
	RowCount int64
	Checksum uint64
}

// homeState is one region's copy of the shared columns of one home. Slices are indexed by ID - 1.
type homeState struct {
	homeDataset
	balances     []int64
	riders       []riderRow
	drivers      []driverRow
	ledgers      []ledger
	surgePercent []int64
	// trips holds the unfinished trips and those that newTripScan selects, by trip ID.
	trips              map[int64]tripRow
	completedTripCount int64
	loadedTripCount    int64
	// charges is keyed by trip ID, and chargeCents is each rider's total.
	charges     map[int64]chargeRow
	chargeCents []int64
	summaries   map[string]tableSummary
}

// tableScan is a query over the rows of home $1 whose partition column is between $2 and $3.
type tableScan struct {
	name string
	sql  string
	// countIDs returns the highest value of the partition column in the dataset.
	countIDs func(homeDataset) int64
	// store is called only for a row whose first column is in [1, countIDs].
	store func(state *homeState, id int64, row resultRow)
}

func getRiderCount(h homeDataset) int64 { return h.riderCount }
func getCityCount(homeDataset) int64    { return cityCount }

// Whether a personal column is NULL is shared state, so the scans include it; they select no personal value.
var (
	accountScan = tableScan{"accounts", "SELECT id, balance FROM accounts WHERE home = $1 AND id >= $2 AND id <= $3",
		homeDataset.countAccounts,
		func(s *homeState, id int64, row resultRow) { s.balances[id-1] = row.getInt(1) }}
	ledgerScan = tableScan{"city_ledgers",
		"SELECT city_id, trip_count, fee_cents FROM city_ledgers WHERE home = $1 AND city_id >= $2 AND city_id <= $3",
		getCityCount,
		func(s *homeState, id int64, row resultRow) { s.ledgers[id-1] = ledger{row.getInt(1), row.getInt(2)} }}
	cityScan = tableScan{"cities", "SELECT id, surge_percent FROM cities WHERE home = $1 AND id >= $2 AND id <= $3",
		getCityCount,
		func(s *homeState, id int64, row resultRow) { s.surgePercent[id-1] = row.getInt(1) }}
	riderScan = tableScan{"riders", `SELECT id, account_id, active_trip, name IS NULL, phone IS NULL, card_token IS NULL
		FROM riders WHERE home = $1 AND id >= $2 AND id <= $3`,
		getRiderCount,
		func(s *homeState, id int64, row resultRow) { s.riders[id-1] = riderRow{row.getInt(1), row.getInt(2)} }}
	driverScan = tableScan{"drivers", `SELECT id, cell_id, earnings_cents, available, city_id, name IS NULL, lat IS NULL, lng IS NULL
		FROM drivers WHERE home = $1 AND id >= $2 AND id <= $3`,
		homeDataset.countDrivers,
		func(s *homeState, id int64, row resultRow) {
			s.drivers[id-1] = driverRow{row.getInt(1), row.getInt(2), row.getBool(3)}
		}}
	chargeScan = tableScan{"card_charges", `SELECT rider_id, trip_id, amount_cents, card_token IS NULL
		FROM card_charges WHERE home = $1 AND rider_id >= $2 AND rider_id <= $3`,
		getRiderCount,
		func(s *homeState, id int64, row resultRow) {
			s.charges[row.getInt(1)] = chargeRow{row.getInt(2), !row.getBool(3)}
			s.chargeCents[id-1] += row.getInt(2)
		}}
	// tripSummaryScan hashes each trip on the server. Every product stays below 2^63, since each factor is below 2^31.
	// The comparison of id with rider_id selects the IDs of getLoadedTripID.
	tripSummaryScan = tableScan{"trip groups", `SELECT min(rider_id), count(*), state, driver_home,
			sum(CASE WHEN id <= rider_id * 10 THEN 1 ELSE 0 END), min(requested_at), max(requested_at),
			sum((rider_id * 7919 + id % 1000000007) % 1000000007 * ((driver_id * 1009 + city_id * 131071 + fare_cents * 31 +
				CASE WHEN pickup_lat IS NULL THEN 1 ELSE 0 END + CASE WHEN pickup_lng IS NULL THEN 2 ELSE 0 END +
				CASE WHEN dropoff IS NULL THEN 4 ELSE 0 END) % 1000000007) % 1000000007)::bigint
		FROM trips WHERE home = $1 AND rider_id >= $2 AND rider_id <= $3 GROUP BY state, driver_home`,
		getRiderCount,
		func(s *homeState, _ int64, row resultRow) {
			s.loadedTripCount += row.getInt(4)
			if parseTripState(row.getText(2)) == tripCompleted {
				s.completedTripCount += row.getInt(1)
			}
		}}
)

const tripColumns = "t.rider_id, t.id, t.driver_id, t.city_id, t.fare_cents, t.driver_home, t.state, t.requested_at"

func storeTrip(s *homeState, riderID int64, row resultRow) {
	s.trips[row.getInt(1)] = tripRow{riderID, row.getInt(2), row.getInt(3), row.getInt(4), row.getText(5), parseTripState(row.getText(6))}
}

// activeTripScan finds the unfinished trips without reading the others. It relies on InvariantRiders.
var activeTripScan = tableScan{"trips", "SELECT " + tripColumns + ` FROM riders r JOIN trips t ON t.home = r.home AND t.rider_id = r.id AND t.id = r.active_trip
	WHERE r.home = $1 AND r.id >= $2 AND r.id <= $3 AND r.active_trip IS NOT NULL AND t.state <> 'completed'`, getRiderCount, storeTrip}

// newTripScan reads the unfinished trips, and the completed ones from firstTripID on.
func newTripScan(firstTripID int64) tableScan {
	return tableScan{"trips", fmt.Sprintf(`SELECT %s FROM trips t
		WHERE home = $1 AND rider_id >= $2 AND rider_id <= $3 AND (id >= %d OR state <> 'completed')`, tripColumns, firstTripID), getRiderCount, storeTrip}
}

// stateReader fills a homeState from concurrent scans.
type stateReader struct {
	mutex sync.Mutex
	state *homeState
}

func newStateReader(home homeDataset) *stateReader {
	return &stateReader{state: &homeState{
		homeDataset:  home,
		balances:     make([]int64, home.countAccounts()),
		riders:       make([]riderRow, home.riderCount),
		drivers:      make([]driverRow, home.countDrivers()),
		ledgers:      make([]ledger, cityCount),
		surgePercent: make([]int64, cityCount),
		trips:        map[int64]tripRow{},
		charges:      map[int64]chargeRow{},
		chargeCents:  make([]int64, home.riderCount),
		summaries:    map[string]tableSummary{},
	}}
}

// splitIDs calls visit for consecutive inclusive ranges that cover every bigint, so that a row with an ID outside
// [1, idCount] is still counted.
func splitIDs(idCount int64, visit func(low, high int64)) {
	low := int64(math.MinInt64)
	for high := int64(idsPerScan); high < idCount; high += idsPerScan {
		visit(low, high)
		low = high + 1
	}
	visit(low, math.MaxInt64)
}

func (r *stateReader) listTasks(scans ...tableScan) (tasks []sessionTask) {
	for _, scan := range scans {
		splitIDs(scan.countIDs(r.state.homeDataset), func(low, high int64) {
			tasks = append(tasks, func(ctx context.Context, s *session) error { return r.readRange(ctx, s, scan, low, high) })
		})
	}
	return tasks
}

func (r *stateReader) readRange(ctx context.Context, s *session, scan tableScan, low, high int64) error {
	rows, err := s.query(ctx, scan.sql, r.state.name, low, high)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	summary, idCount := r.state.summaries[scan.name], scan.countIDs(r.state.homeDataset)
	var encoded []byte
	for _, row := range rows {
		encoded = encoded[:0]
		for _, field := range row {
			encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
		}
		summary.RowCount++
		summary.Checksum += xxhash.Sum64(encoded)
		if id := row.getInt(0); id >= 1 && id <= idCount {
			scan.store(r.state, id, row)
		}
	}
	r.state.summaries[scan.name] = summary
	return nil
}

// readHomeStates reads homes through the gateways of one region. The statements use different snapshots, so the
// result is consistent only for rows that nothing is writing.
func readHomeStates(ctx context.Context, target *Target, regionIndex int, token string, homes dataset, firstTripID int64) ([]*homeState, error) {
	scans := []tableScan{tripSummaryScan, newTripScan(firstTripID), accountScan, riderScan, driverScan, chargeScan, ledgerScan, cityScan}
	var states []*homeState
	var tasks []sessionTask
	for _, home := range homes {
		reader := newStateReader(home)
		states = append(states, reader.state)
		tasks = append(tasks, reader.listTasks(scans...)...)
	}
	return states, runTasks(ctx, target, regionIndex, target.countScanSessions(regionIndex), token, tasks)
}

// checkRowCounts reports the tables of fixed size whose number of rows differs from the dataset's.
func (s *homeState) checkRowCounts(violations *findings) {
	for _, scan := range []tableScan{accountScan, riderScan, driverScan, ledgerScan, cityScan} {
		if actual, expected := s.summaries[scan.name].RowCount, scan.countIDs(s.homeDataset); actual != expected {
			violations.add("%s has %d rows of home %s, expected %d", scan.name, actual, s.name, expected)
		}
	}
}

type fareRule struct {
	product               string
	baseCents, perKmCents int64
}

func readFareRules(ctx context.Context, s *session) ([]fareRule, error) {
	rows, err := s.query(ctx, "SELECT product, base_cents, per_km_cents FROM global.fare_rules ORDER BY product")
	rules := make([]fareRule, len(rows))
	for i, row := range rows {
		rules[i] = fareRule{row.getText(0), row.getInt(1), row.getInt(2)}
	}
	return rules, err
}
