package workload

import (
	"bytes"
	"math"
)

// maxListedRows is the LIMIT of the two reads that return several rows.
const maxListedRows = 10

var readDistribution = newDistribution(readShares)

// readGenerator creates the reads of one region. It shares no lock with other regions or with the writes.
type readGenerator struct {
	*selector
	home         homeDataset
	writes       *generator
	canaryPrefix []byte
}

func newReadGenerator(writes *generator, home homeDataset, seed uint64) *readGenerator {
	return &readGenerator{
		selector:     newSelector(writes.target, writes.data, seed, uint64(1+home.index)),
		home:         home,
		writes:       writes,
		canaryPrefix: []byte(FormatCanaryPrefix(home.name)),
	}
}

// newRead returns a local read. isPlausible runs on a worker's goroutine, so it must not use the selector.
func (r *readGenerator) newRead(s *statement, isPlausible func([]resultRow) bool, arguments ...any) *operation {
	return &operation{statement: s, arguments: arguments, region: r.home.index, class: classLocalRead,
		finish: func(outcome status, reply result) bool {
			if outcome == statusCommitted && !isPlausible(reply.rows) {
				r.writes.mutex.Lock()
				defer r.writes.mutex.Unlock()
				r.writes.history.WrongAnswers.add("%s%v at region %s returned an impossible result of %d rows",
					s.name, arguments, r.home.name, len(reply.rows))
			}
			return true
		}}
}

func (r *readGenerator) generateRead() *operation {
	home := r.home
	switch readDistribution.selectIndex(r.Float64()) {
	case readTrip:
		return r.generateTripRead()
	case readProfile:
		riderID := r.selectRider(home)
		return r.newRead(readProfileStatement, func(rows []resultRow) bool {
			return len(rows) == 1 && r.isCanaryOrNull(rows[0][0]) && r.isCanaryOrNull(rows[0][1]) && r.isCanaryOrNull(rows[0][2]) &&
				rows[0].getInt(3) == home.getPayingAccount(riderID)
		}, home.name, riderID)
	case readSurge:
		return r.newRead(readSurgeStatement, isPlausibleSurge, home.name, r.selectCity(), r.selectProduct())
	case readBalance:
		return r.newRead(readBalanceStatement, isPlausibleBalance, home.name, home.getPayingAccount(r.selectRider(home)))
	case readCell:
		cellID := r.selectCell(home)
		return r.newRead(readCellStatement, func(rows []resultRow) bool { return isPlausibleCell(rows, cellID) }, home.name, cellID)
	default:
		return r.newRead(readRecentTripsStatement, r.isPlausibleTripList, home.name, r.selectRider(home))
	}
}

// generateTripRead reads a newly requested trip half of the time, since those are the trips that change.
func (r *readGenerator) generateTripRead() *operation {
	home := r.selectCounterpart(r.home, foreignTripReadFraction)
	isForeign := home.index != r.home.index
	var op *operation
	if recent := r.writes.trips.recent[home.index][r.IntN(recentTripCount)].Load(); recent != nil && r.IntN(2) == 0 {
		// The request was acknowledged at its home, so only another region may lack the trip.
		op = r.newRead(readTripStatement, func(rows []resultRow) bool {
			return isForeign && len(rows) == 0 ||
				len(rows) == 1 && parseTripState(rows[0].getText(0)) != tripAbsent && rows[0].getInt(1) >= minBaseCents
		}, home.name, recent.riderID, recent.id)
	} else {
		riderID := r.selectRider(home)
		op = r.newRead(readTripStatement, isPlausibleLoadedTrip, home.name, riderID, getLoadedTripID(riderID, r.IntN(loadedTripsPerRider)))
	}
	if isForeign {
		op.class, op.otherRegion, op.roundTrip = classForeignRead, home.index, r.getRoundTrip(r.home, home)
	}
	return op
}

func (r *readGenerator) isCanaryOrNull(field []byte) bool {
	return field == nil || bytes.HasPrefix(field, r.canaryPrefix)
}

func isPlausibleLoadedTrip(rows []resultRow) bool {
	return len(rows) == 1 && parseTripState(rows[0].getText(0)) == tripCompleted && rows[0].getInt(1) == loadedFareCents
}

func isPlausibleSurge(rows []resultRow) bool {
	return len(rows) == 1 && interval{minSurgePercent, maxSurgePercent}.contains(rows[0].getInt(0)) &&
		interval{minBaseCents, maxBaseCents}.contains(rows[0].getInt(1))
}

func isPlausibleBalance(rows []resultRow) bool {
	return len(rows) == 1 && !rows[0].isNull(0) && rows[0].getInt(0) >= 0
}

func isPlausibleCell(rows []resultRow, cellID int64) bool {
	for _, row := range rows {
		if row.getInt(1) != cellID || !row.getBool(2) {
			return false
		}
	}
	return len(rows) <= maxListedRows
}

// isPlausibleTripList requires descending IDs, only the newest trip unfinished, and each trip erased wholly or not at all.
func (r *readGenerator) isPlausibleTripList(rows []resultRow) bool {
	previousID := int64(math.MaxInt64)
	for i, row := range rows {
		state := parseTripState(row.getText(1))
		if row.getInt(0) >= previousID || state == tripAbsent || i > 0 && state != tripCompleted ||
			!r.isCanaryOrNull(row[6]) || row.isNull(4) != row.isNull(6) || row.isNull(5) != row.isNull(6) {
			return false
		}
		previousID = row.getInt(0)
	}
	return len(rows) == maxListedRows
}
