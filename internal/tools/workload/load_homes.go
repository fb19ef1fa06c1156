package workload

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/domicile-db/domicile/internal/base/clock"
)

const (
	// All drivers together have these sessions for each gateway of a home, and at least loadSessionsPerRegion. The transactions of
	// riders are small, so their sessions mostly wait.
	riderSessionsPerGateway, tripSessionsPerGateway, loadSessionsPerRegion = 48, 8, 24
	// Concurrent inserts into a personal unique index conflict when they share one of its 65,536 buckets. The chance is at most the rows
	// of a transaction times the rows in flight, divided by that count. riderConflictBudget bounds that product.
	riderConflictBudget                    = 24 << 10
	minRidersPerInsert, maxRidersPerInsert = 4, 25
	// A region never applies backpressure to another, so a driver bounds its rows that some region may not have applied.
	minUnappliedRowCount, unappliedRowsPerDriver = 700_000, 100_000
	// rowsPerRider is the rider, its account and its trips.
	rowsPerRider = 2 + loadedTripsPerRider
)

// homeLoader inserts one driver's share of the homed rows: first the riders, and then their trips in the order of time.
type homeLoader struct {
	target *Target
	token  string
	// credits has maxUnappliedCount units, one for each row that some region may not have applied.
	credits           *semaphore.Weighted
	maxUnappliedCount int64
	insertedCount     atomic.Int64
}

func loadHomes(ctx context.Context, target *Target, data dataset, token string) error {
	target.printProgress("load: inserting %d riders and %d trips", data.countRiders(), data.countRiders()*loadedTripsPerRider)
	l := &homeLoader{target: target, token: token, maxUnappliedCount: max(int64(minUnappliedRowCount/target.DriverCount), unappliedRowsPerDriver)}
	l.credits = semaphore.NewWeighted(l.maxUnappliedCount)
	shared, sharedContext := errgroup.WithContext(ctx)
	for _, home := range data {
		// Every driver inserts these, because waitForReplay needs the cities.
		shared.Go(func() error {
			s := newSession(target, home.index, 0, token)
			defer s.close()
			return runInsertions(sharedContext, s, home.listSharedInsertions())
		})
	}
	if err := shared.Wait(); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	var remainingHomeCount atomic.Int64
	remainingHomeCount.Store(int64(len(data)))
	for _, home := range data {
		group.Go(func() error {
			defer remainingHomeCount.Add(-1)
			return l.loadHome(groupContext, home)
		})
	}
	group.Go(func() error {
		return l.releaseCredits(groupContext, data.countRiders(), func() bool { return remainingHomeCount.Load() == 0 })
	})
	if err := group.Wait(); err != nil || !target.IsPostgres {
		return err
	}
	s := newSession(target, 0, 0, "")
	defer s.close()
	return s.executeScript(ctx, "ANALYZE")
}

// releaseCredits returns the credits of the rows that all regions have applied, until isDone and all rows are applied.
// Each driver watches its share of the gateways.
func (l *homeLoader) releaseCredits(ctx context.Context, riderCount int64, isDone func() bool) error {
	const pollInterval = 20 * time.Millisecond
	watched := *l.target
	watched.Regions = slices.Clone(watched.Regions)
	for i, region := range watched.Regions {
		watched.Regions[i].GatewayURLs = region.GatewayURLs[:1+(len(region.GatewayURLs)-1)/watched.DriverCount]
	}
	start, appliedCount := time.Now(), int64(0)
	for isLast := false; !isLast; {
		if !clock.SleepUnlessDone(ctx, pollInterval) {
			return context.Cause(ctx)
		}
		isLast = isDone()
		insertedCount := l.insertedCount.Load()
		if !isLast && insertedCount-appliedCount < l.maxUnappliedCount/2 {
			continue
		}
		if _, err := waitForReplay(ctx, &watched); err != nil {
			return err
		}
		l.credits.Release(insertedCount - appliedCount)
		appliedCount = insertedCount
		percent := min(100*appliedCount*int64(watched.DriverCount)/(riderCount*rowsPerRider), 99)
		if isLast {
			percent = 100
		}
		l.target.printProgress("load: %3d%% of %d riders in %.0f s", percent, riderCount, time.Since(start).Seconds())
	}
	return nil
}

func (l *homeLoader) loadHome(ctx context.Context, home homeDataset) (err error) {
	target, groups := l.target, home.listRiderGroups()
	groups = groups[len(groups)*target.DriverIndex/target.DriverCount : len(groups)*(target.DriverIndex+1)/target.DriverCount]
	var routes *regionRoutes
	if !target.IsPostgres {
		if routes, err = readRegionRoutes(ctx, target, home.index); err != nil && !errors.Is(err, errUnknownOwner) {
			return err
		}
	}
	pool := &loadPool{target: target, regionIndex: home.index, routes: routes, token: l.token}
	defer pool.close()
	// The division into transactions must not depend on the gateways, which may differ when a load resumes.
	ridersPerInsert, gatewayCount := max(minRidersPerInsert, maxRidersPerInsert/target.DriverCount), len(target.Regions[home.index].GatewayURLs)
	sessionCount := min(riderSessionsPerGateway*gatewayCount, riderConflictBudget/(ridersPerInsert*ridersPerInsert))
	err = pool.visitGroups(ctx, groups, sessionCount, func(ctx context.Context, s *session, ids []int64) error {
		return l.insertWithCredits(ctx, s, home.listRiderInsertions(ids, ridersPerInsert)...)
	})
	sessionCount = max(loadSessionsPerRegion, tripSessionsPerGateway*gatewayCount)
	for tripIndex := 0; tripIndex < loadedTripsPerRider && err == nil; tripIndex++ {
		err = pool.visitGroups(ctx, groups, sessionCount, func(ctx context.Context, s *session, ids []int64) error {
			return l.insertWithCredits(ctx, s, home.buildTripInsertion(ids, tripIndex))
		})
	}
	return err
}

func (l *homeLoader) insertWithCredits(ctx context.Context, s *session, insertions ...insertion) error {
	for _, next := range insertions {
		if err := l.credits.Acquire(ctx, int64(len(next.rows))); err != nil {
			return err
		}
		if err := runInsertions(ctx, s, []insertion{next}); err != nil {
			return err
		}
		l.insertedCount.Add(int64(len(next.rows)))
	}
	return nil
}

func runInsertions(ctx context.Context, s *session, insertions []insertion) error {
	for _, next := range insertions {
		insert := copyRows
		if next.table == ridersTable {
			insert = insertRows
		}
		if err := insert(ctx, s, next.table, next.rows); err != nil {
			return err
		}
	}
	return nil
}
