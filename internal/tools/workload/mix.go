package workload

import "fmt"

// Mix names the shares of the transaction types.
type Mix string

const (
	// MixFull has 60% trip steps, 27% locations, 6% transfers, 4% top-ups, 2% profile changes and 1% surge changes.
	MixFull Mix = "full"
	// MixLight has 5% trip steps and 75% locations. The other four types divide 20% in the proportions of MixFull.
	MixLight Mix = "light"
)

// The transaction types index the result of Mix.computeShares.
const (
	writeTripStep = iota
	writeLocation
	writeTransfer
	writeTopUp
	writeProfile
	writeSurge
)

func (m Mix) computeShares() ([]float64, error) {
	switch m {
	case MixFull:
		return normalizeWeights([]float64{60, 27, 6, 4, 2, 1}), nil
	case MixLight:
		return normalizeWeights([]float64{5 * 13, 75 * 13, 6 * 20, 4 * 20, 2 * 20, 1 * 20}), nil
	default:
		return nil, fmt.Errorf("mix %q is neither %q nor %q", m, MixFull, MixLight)
	}
}

// The read types index readShares.
const (
	readTrip = iota
	readProfile
	readSurge
	readBalance
	readCell
	readRecentTrips
)

var readShares = []float64{0.35, 0.20, 0.15, 0.10, 0.10, 0.10}

const (
	readsPerTransaction   = 7.5
	globalWritesPerSecond = 1
	// ReferenceErasureRate is the erasures a second of the reference workload.
	ReferenceErasureRate = 3

	foreignTripReadFraction   = 0.03
	cellChangeFraction        = 0.1
	corporateTransferFraction = 0.05

	// One rider in busyRiderStride is busy, and the busy riders get busyRiderTrafficFraction of the traffic.
	busyRiderStride          = 100
	busyRiderTrafficFraction = 0.1

	hotProfileRidersPerRegion  = 20
	hotProfileChangesPerSecond = 10
	// maxHotProfileFraction caps the hot-profile riders' part of the mix's profile changes. Uncapped, they
	// would exceed the whole 2% below 60,000 transactions a second.
	maxHotProfileFraction = 0.6

	minSurgePercent, maxSurgePercent = 100, 250
	minBaseCents, maxBaseCents       = 200, 500
	maxDistanceKm                    = 20
	maxTransferCents                 = 500
	maxTopUpCents                    = 5_000
)

var (
	requestTripStatement  = &statement{"request_trip", "SELECT request_trip($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)"}
	startTripStatement    = &statement{"start_trip", "SELECT start_trip($1, $2, $3)"}
	completeTripStatement = &statement{"complete_trip", "SELECT complete_trip($1, $2, $3)"}
	transferStatement     = &statement{"transfer", "SELECT transfer($1, $2, $3, $4, $5)"}
	locationStatement     = &statement{"location", "UPDATE drivers SET lat = $3, lng = $4 WHERE home = $1 AND id = $2"}
	cellChangeStatement   = &statement{"location", "UPDATE drivers SET lat = $3, lng = $4, cell_id = $5 WHERE home = $1 AND id = $2"}
	topUpStatement        = &statement{"top_up", "UPDATE accounts SET balance = balance + $3 WHERE home = $1 AND id = $2"}
	surgeStatement        = &statement{"surge", "UPDATE cities SET surge_percent = $3 WHERE home = $1 AND id = $2"}
	fareRuleStatement     = &statement{"fare_rule", "UPDATE global.fare_rules SET base_cents = $2 WHERE product = $1"}
	eraseStatement        = &statement{"erase", "CALL domicile.erase('riders', $1, $2::bigint)"}
	// profileStatements is parallel to profileColumns.
	profileStatements = []*statement{
		{"profile", "UPDATE riders SET name = $3 WHERE home = $1 AND id = $2"},
		{"profile", "UPDATE riders SET phone = $3 WHERE home = $1 AND id = $2"},
		{"profile", "UPDATE riders SET card_token = $3 WHERE home = $1 AND id = $2"},
	}

	readTripStatement    = &statement{"read_trip", "SELECT state, fare_cents FROM trips WHERE home = $1 AND rider_id = $2 AND id = $3"}
	readProfileStatement = &statement{"read_profile", "SELECT name, phone, card_token, account_id, active_trip FROM riders WHERE home = $1 AND id = $2"}
	readSurgeStatement   = &statement{"read_surge", `SELECT c.surge_percent, f.base_cents, f.per_km_cents
		FROM cities c JOIN global.fare_rules f ON f.product = $3 WHERE c.home = $1 AND c.id = $2`}
	readBalanceStatement     = &statement{"read_balance", "SELECT balance FROM accounts WHERE home = $1 AND id = $2"}
	readCellStatement        = &statement{"read_cell", "SELECT id, cell_id, available FROM drivers WHERE home = $1 AND cell_id = $2 AND available = true LIMIT 10"}
	readRecentTripsStatement = &statement{"read_recent_trips", `SELECT id, state, fare_cents, requested_at, pickup_lat, pickup_lng, dropoff
		FROM trips WHERE home = $1 AND rider_id = $2 ORDER BY id DESC LIMIT 10`}
)

// classStatements lists what each class's connections prepare.
var classStatements = [classCount][]*statement{
	classLocal: append([]*statement{requestTripStatement, startTripStatement, completeTripStatement, transferStatement,
		locationStatement, cellChangeStatement, topUpStatement, surgeStatement}, profileStatements...),
	classCrossBorder: {requestTripStatement, startTripStatement, completeTripStatement, transferStatement},
	classGlobalWrite: {fareRuleStatement},
	classErasure:     {eraseStatement},
	classLocalRead: {readTripStatement, readProfileStatement, readSurgeStatement, readBalanceStatement,
		readCellStatement, readRecentTripsStatement},
	classForeignRead: {readTripStatement},
}
