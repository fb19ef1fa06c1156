package workload

import (
	"iter"
	"slices"
	"time"
)

// Call is one transaction of the reference workload, for a caller that runs it without a connection.
type Call struct {
	SQL string
	// Arguments are int64, float64, bool and string values.
	Arguments []any
	// Region indexes ListRegions, and is that of the gateway.
	Region int
	// Finish, unless nil, must be called once the call has committed, with the binary form of the value that it returned.
	Finish func(value []byte)
}

// ListRegions returns the names of the reference workload's regions, and their fractions of the riders and the traffic.
func ListRegions() (names []string, shares []float64) {
	for _, share := range regionShares {
		names, shares = append(names, share.name), append(shares, share.percent)
	}
	return names, normalizeWeights(shares)
}

func newOfflineTarget() *Target {
	target := &Target{DriverCount: 1, GetRoundTrip: func(string, string) time.Duration { return 0 }}
	for _, share := range regionShares {
		target.Regions = append(target.Regions, Region{Name: share.name})
	}
	return target
}

// ListSchemaCalls returns the global transactions that precede the load.
func ListSchemaCalls() []Call {
	sql, arguments := formatInsert("global.fare_rules", listFareRules())
	return []Call{{SQL: RidesSQL}, {SQL: sql, Arguments: arguments}}
}

// NewFareChangeCall returns the global write with index, of which MixFull has one a second.
func NewFareChangeCall(index int) Call {
	return Call{SQL: fareRuleStatement.sql, Arguments: []any{products[index%len(products)], int64(minBaseCents + index%(maxBaseCents-minBaseCents))}}
}

// IterateLoadCalls yields the inserts of one region's part of riderCount riders, which may run in any order. They omit the
// finished trips, which no transaction touches.
func IterateLoadCalls(region int, riderCount int64) iter.Seq[Call] {
	return func(yield func(Call) bool) {
		home := newDataset(newOfflineTarget(), riderCount, 1)[region]
		insertions := home.listSharedInsertions()
		for ids := range slices.Chunk(listIDs(1, home.riderCount), rowsPerInsert) {
			for _, next := range append(insertions, home.listRiderInsertions(ids, maxRidersPerInsert)...) {
				if len(next.rows) == 0 {
					continue
				}
				if sql, arguments := formatInsert(next.table, next.rows); !yield(Call{SQL: sql, Arguments: arguments, Region: region}) {
					return
				}
			}
			insertions = nil
		}
	}
}

// CallSourceOptions describes one of the DriverCount drivers of a region.
type CallSourceOptions struct {
	Region, DriverIndex, DriverCount int
	// RiderCount is that of all regions, and Rate the calls a second of this driver.
	RiderCount               int64
	Rate, CrossBorderPercent float64
	ReadClock                func() time.Time
}

// NewCallSource returns a function that generates the transactions of MixFull. It returns false if no trip can take a step.
func NewCallSource(options CallSourceOptions) (generateCall func() (Call, bool), err error) {
	target := newOfflineTarget()
	target.DriverRegion, target.DriverIndex, target.DriverCount = target.Regions[options.Region].Name, options.DriverIndex, options.DriverCount
	data := newDataset(target, options.RiderCount, 1)
	mixShares, err := MixFull.computeShares()
	if err != nil {
		return nil, err
	}
	g := newGenerator(target, data, newHistory(target, data), RunOptions{Rate: options.Rate, CrossBorderPercent: options.CrossBorderPercent, Seed: 1}, mixShares)
	g.readClock = options.ReadClock
	return func() (Call, bool) {
		op := g.generateTransaction()
		if op == nil {
			return Call{}, false
		}
		return Call{SQL: op.statement.sql, Arguments: op.arguments, Region: op.region, Finish: func(value []byte) {
			op.finish(statusCommitted, result{rows: []resultRow{{value}}, affectedRows: 1})
		}}, true
	}, nil
}
