package workload

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/domicile-db/domicile/internal/base/clock"
)

const (
	// All drivers together have these sessions for each gateway, divided among the homes as the riders are. The transactions of riders are
	// small, so their sessions mostly wait. A home gets at least loadSessionsPerRegion.
	riderSessionsPerGateway, tripSessionsPerGateway, loadSessionsPerRegion = 72, 16, 24
	// Concurrent inserts into a personal unique index conflict when they share one of its 65,536 buckets. The chance is at most the rows
	// of a transaction times the rows in flight, divided by that count. riderConflictBudget bounds that product.
	riderConflictBudget                    = 24 << 10
	minRidersPerInsert, maxRidersPerInsert = 3, 25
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
	// maxSessionCount bounds the sessions of all drivers for one home.
	maxSessionCount int
}

func loadHomes(ctx context.Context, target *Target, data dataset, token string) error {
	target.printProgress("load: inserting %d riders and %d trips", data.countRiders(), data.countRiders()*loadedTripsPerRider)
	l := &homeLoader{target: target, token: token, maxUnappliedCount: max(int64(minUnappliedRowCount/target.DriverCount), unappliedRowsPerDriver)}
	l.credits = semaphore.NewWeighted(l.maxUnappliedCount)
	if l.maxSessionCount = math.MaxInt; target.IsPostgres {
		limit, err := readPostgresConnectionLimit(ctx, target)
		if err != nil {
			return err
		}
		// All homes share one server, and releaseCredits needs a session for each too.
		l.maxSessionCount = max(1, limit/len(data)-1) * target.DriverCount
	}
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
			return l.loadHome(groupContext, home, float64(home.riderCount)/float64(data.countRiders()))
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

// loadHome inserts the rows of home, which has riderShare of all riders.
func (l *homeLoader) loadHome(ctx context.Context, home homeDataset, riderShare float64) (err error) {
	start, target, groups := time.Now(), l.target, home.listRiderGroups()
	groups = groups[len(groups)*target.DriverIndex/target.DriverCount : len(groups)*(target.DriverIndex+1)/target.DriverCount]
	var routes *regionRoutes
	if !target.IsPostgres {
		if routes, err = readRegionRoutes(ctx, target, home.index); err != nil && !errors.Is(err, errUnknownOwner) {
			return err
		}
	}
	pool := &loadPool{target: target, regionIndex: home.index, routes: routes, token: l.token, insert: l.insertWithCredits}
	defer pool.close()
	gatewayCount := 0
	for _, region := range target.Regions {
		gatewayCount += len(region.GatewayURLs)
	}
	countSessions := func(perGateway int) int {
		return min(max(loadSessionsPerRegion, int(riderShare*float64(perGateway*gatewayCount))), l.maxSessionCount)
	}
	// The division into transactions must not depend on the gateways, which may differ when a load resumes.
	ridersPerInsert := max(minRidersPerInsert, maxRidersPerInsert/target.DriverCount)
	sessionCount := min(countSessions(riderSessionsPerGateway), riderConflictBudget/(ridersPerInsert*ridersPerInsert))
	if err := pool.runInsertions(ctx, sessionCount, home.iterateRiderInsertions(groups, ridersPerInsert)); err != nil {
		return err
	}
	target.printProgress("load: the riders of %s in %.0f s", home.name, time.Since(start).Seconds())
	return pool.runInsertions(ctx, countSessions(tripSessionsPerGateway), home.iterateTripInsertions(groups))
}

func (l *homeLoader) insertWithCredits(ctx context.Context, s *session, next insertion) error {
	if err := l.credits.Acquire(ctx, int64(len(next.rows))); err != nil {
		return err
	}
	defer l.insertedCount.Add(int64(len(next.rows)))
	return runInsertions(ctx, s, []insertion{next})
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
