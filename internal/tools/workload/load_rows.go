package workload

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	// A group has the riders of one bucket, so that each of its transactions reaches one node of each zone. A bucket above
	// maxGroupRiderCount is divided, and those below minGroupRiderCount are joined.
	minGroupRiderCount, maxGroupRiderCount = 256, 1000
	// Buckets that are congruent modulo bucketStride have the same initial owner in zones of most sizes.
	bucketStride = 120

	ridersTable = "riders (home, id, name, phone, card_token, account_id)"
)

// insertion is the rows of one transaction of the load.
type insertion struct {
	table string
	rows  [][]any
}

// getPartitionBucket returns the bucket of partitionValue in a home whose bucket offset is 0.
func getPartitionBucket(partitionValue int64) int {
	return int(txn.NewKey(0, 0).AppendInt(partitionValue).GetBucket())
}

// listRiderGroups divides the rider IDs into groups. The result depends only on h.riderCount.
func (h homeDataset) listRiderGroups() (groups [][]int64) {
	idsByBucket := make([][]int64, txn.BucketCount)
	for id := int64(1); id <= h.riderCount; id++ {
		bucket := getPartitionBucket(id)
		idsByBucket[bucket] = append(idsByBucket[bucket], id)
	}
	for first := range bucketStride {
		var ids []int64
		for bucket := first; bucket < txn.BucketCount; bucket += bucketStride {
			if ids = append(ids, idsByBucket[bucket]...); len(ids) >= minGroupRiderCount || len(ids) > 0 && bucket+bucketStride >= txn.BucketCount {
				slices.Sort(ids)
				groups, ids = slices.AppendSeq(groups, slices.Chunk(ids, len(ids)/(1+len(ids)/maxGroupRiderCount)+1)), nil
			}
		}
	}
	return groups
}

// listIDs returns the integers from first through last.
func listIDs(first, last int64) (ids []int64) {
	for id := first; id <= last; id++ {
		ids = append(ids, id)
	}
	return ids
}

func (h homeDataset) listSharedInsertions() []insertion {
	var cities, ledgers [][]any
	for id := int64(1); id <= cityCount; id++ {
		cities = append(cities, []any{h.name, id, int64(100)})
		ledgers = append(ledgers, []any{h.name, id, h.countLoadedTrips(id), int64(0)})
	}
	return []insertion{{"cities", cities}, {"city_ledgers", ledgers}, h.buildAccountInsertion(listIDs(h.riderCount+1, h.countAccounts()))}
}

func (h homeDataset) buildAccountInsertion(ids []int64) insertion {
	var accounts [][]any
	for _, id := range ids {
		accounts = append(accounts, []any{h.name, id, h.getLoadedBalance(id)})
	}
	return insertion{"accounts", accounts}
}

// listRiderInsertions returns the riders, accounts and drivers that have one of ids.
func (h homeDataset) listRiderInsertions(ids []int64, ridersPerInsert int) []insertion {
	canaries := canarySource(rand.Uint64())
	var riders, drivers [][]any
	for _, id := range ids {
		riders = append(riders, []any{h.name, id, canaries.generateText(h.name), canaries.generateText(h.name),
			canaries.generateText(h.name), h.getPayingAccount(id)})
		if id <= h.countDrivers() {
			cityID := int64(cityDistribution.selectIndex(h.hashAttribute(id, attributeCity)) + 1)
			drivers = append(drivers, []any{h.name, id, canaries.generateText(h.name), canaries.generateCoordinate(),
				canaries.generateCoordinate(), cityID, (id-1)%h.countCells() + 1, true, int64(0)})
		}
	}
	insertions := []insertion{h.buildAccountInsertion(ids), {"drivers", drivers}}
	for rows := range slices.Chunk(riders, ridersPerInsert) {
		insertions = append(insertions, insertion{ridersTable, rows})
	}
	return insertions
}

// buildTripInsertion returns the trip with tripIndex of each of riderIDs.
func (h homeDataset) buildTripInsertion(riderIDs []int64, tripIndex int) insertion {
	canaries, requestedAt := canarySource(rand.Uint64()), time.Now().Add(time.Duration(tripIndex-24)*time.Hour)
	trips := make([][]any, 0, len(riderIDs))
	for _, id := range riderIDs {
		tripID := getLoadedTripID(id, tripIndex)
		trips = append(trips, []any{h.name, id, tripID, h.name, tripID%h.countDrivers() + 1, getLoadedTripCity(id),
			tripCompleted.String(), int64(loadedFareCents), requestedAt,
			canaries.generateCoordinate(), canaries.generateCoordinate(), canaries.generateText(h.name)})
	}
	return insertion{"trips", trips}
}
