package workload

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

// RidersPerTransactionRate is the default number of riders for each offered transaction per second.
const RidersPerTransactionRate = 200

const (
	cityCount             = 50
	corporateAccountCount = 200
	ridersPerDriver       = 10
	ridersPerCell         = 100
	loadedTripsPerRider   = 10
	// minRidersPerRegion, times the number of drivers, leaves each driver its hot-profile riders and some drivers.
	minRidersPerRegion = 50

	corporateRiderFraction  = 0.05
	lowBalanceRiderFraction = 0.05
	regularBalanceCents     = 50_000
	corporateBalanceCents   = 100_000_000_000
	loadedFareCents         = 1_000
)

var (
	products                     = []string{"economy", "comfort", "premium", "van"}
	cityDistribution             = newZipfDistribution(cityCount, 1)
	corporateAccountDistribution = newZipfDistribution(corporateAccountCount, 1)
)

// homeDataset describes the rows loaded for one home. IDs start at 1. Every shared column is a pure function
// of the home and the ID, so any driver can compute it and an interrupted load can resume.
type homeDataset struct {
	index      int // position in Target.Regions
	name       string
	riderCount int64
}

func (h homeDataset) countDrivers() int64  { return h.riderCount / ridersPerDriver }
func (h homeDataset) countCells() int64    { return max(1, h.riderCount/ridersPerCell) }
func (h homeDataset) countAccounts() int64 { return h.riderCount + corporateAccountCount }

// isCorporateAccount relies on the numbering: a rider's own account has its ID, and the corporate accounts follow.
func (h homeDataset) isCorporateAccount(accountID int64) bool { return accountID > h.riderCount }

func (h homeDataset) selectCorporateAccount(fraction float64) int64 {
	return h.riderCount + 1 + int64(corporateAccountDistribution.selectIndex(fraction))
}

// hashAttribute returns a uniform fraction that depends only on the home, id and attribute.
func (h homeDataset) hashAttribute(id int64, attribute uint64) float64 {
	return convertToFraction(mixBits(uint64(id)<<8 | uint64(h.index)<<4 | attribute))
}

const (
	attributeIsCorporate = iota + 1
	attributeCorporateAccount
	attributeBalance
	attributeCity
)

// getPayingAccount returns riders.account_id.
func (h homeDataset) getPayingAccount(riderID int64) int64 {
	if h.hashAttribute(riderID, attributeIsCorporate) < corporateRiderFraction {
		return h.selectCorporateAccount(h.hashAttribute(riderID, attributeCorporateAccount))
	}
	return riderID
}

// getLoadedBalance gives some riders less than any fare, so that their trips are charged to a card.
func (h homeDataset) getLoadedBalance(accountID int64) int64 {
	switch {
	case h.isCorporateAccount(accountID):
		return corporateBalanceCents
	case h.hashAttribute(accountID, attributeBalance) < lowBalanceRiderFraction:
		return 100
	default:
		return regularBalanceCents
	}
}

// getLoadedTripID returns the ID of a rider's loaded trip, for tripIndex in [0, loadedTripsPerRider).
func getLoadedTripID(riderID int64, tripIndex int) int64 {
	return (riderID-1)*loadedTripsPerRider + int64(tripIndex) + 1
}

// getLoadedTripCity and countLoadedTrips must agree: the latter is the ledger's opening trip_count.
func getLoadedTripCity(riderID int64) int64 { return (riderID-1)%cityCount + 1 }

func (h homeDataset) countLoadedTrips(cityID int64) int64 {
	return (h.riderCount - cityID + cityCount) / cityCount * loadedTripsPerRider
}

// dataset has one entry for each region of the target, in the same order.
type dataset []homeDataset

func newDataset(target *Target, riderCount int64, loaderCount int) dataset {
	data := make(dataset, len(target.Regions))
	for i, share := range target.computeShares() {
		count := max(int64(math.Round(share*float64(riderCount))), minRidersPerRegion*int64(loaderCount))
		data[i] = homeDataset{index: i, name: target.Regions[i].Name, riderCount: count}
	}
	return data
}

// findHome returns the index of the home called name, or -1.
func (d dataset) findHome(name string) int {
	return slices.IndexFunc(d, func(home homeDataset) bool { return home.name == name })
}

func (d dataset) countRiders() (total int64) {
	for _, home := range d {
		total += home.riderCount
	}
	return total
}

// loadTableSQL creates the table through which later runs and other drivers learn the size of the dataset,
// and whether its load has finished. It has one row for each loading driver.
const loadTableSQL = `CREATE TABLE global.workload_loads (
    loader_index bigint PRIMARY KEY,
    regions      text NOT NULL,
    rider_count  bigint NOT NULL,
    is_complete  boolean NOT NULL
)`

// loadStatus is the content of global.workload_loads.
type loadStatus struct {
	data dataset
	// isComplete is indexed by the loading driver.
	isComplete []bool
}

// readLoadStatus returns nil if no load has started.
func readLoadStatus(ctx context.Context, s *session) (*loadStatus, error) {
	rows, err := s.query(ctx, "SELECT regions, rider_count, is_complete FROM global.workload_loads ORDER BY loader_index")
	if hasCode(err, sqlerr.UndefinedTable, sqlerr.InvalidSchemaName) {
		return nil, nil
	}
	if err != nil || len(rows) == 0 {
		return nil, err
	}
	if loaded, given := rows[0].getText(0), s.target.joinRegionNames(); loaded != given {
		return nil, fmt.Errorf("the database was loaded for regions %s, but the target has regions %s", loaded, given)
	}
	status := &loadStatus{data: newDataset(s.target, rows[0].getInt(1), len(rows))}
	for _, row := range rows {
		status.isComplete = append(status.isComplete, row.getBool(2))
	}
	return status, nil
}

// readDataset returns the loaded dataset. With several drivers it waits for the loads of the others.
func readDataset(ctx context.Context, target *Target) (dataset, error) {
	s := newSession(target, target.findDriverRegion(), 0, "")
	defer s.close()
	for {
		status, err := readLoadStatus(ctx, s)
		if err != nil {
			return nil, err
		}
		if status == nil {
			return nil, fmt.Errorf("the workload is not loaded in regions %s: run the load phase first", target.joinRegionNames())
		}
		pendingCount := 0
		for _, isComplete := range status.isComplete {
			if !isComplete {
				pendingCount++
			}
		}
		if pendingCount == 0 {
			return status.data, nil
		}
		if target.DriverCount == 1 {
			return nil, fmt.Errorf("%d of %d loads are incomplete: run the load phase again", pendingCount, len(status.isComplete))
		}
		target.printProgress("waiting for %d of %d drivers to finish loading", pendingCount, len(status.isComplete))
		if !clock.SleepUnlessDone(ctx, time.Second) {
			return nil, context.Cause(ctx)
		}
	}
}
