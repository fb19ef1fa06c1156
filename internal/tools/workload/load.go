package workload

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	// ridersPerBlock riders, with their accounts, drivers and trips, are the unit of work of one session.
	ridersPerBlock = 250
	rowsPerInsert  = 250
	// Concurrent inserts into a personal unique index conflict when they share one of its coarse buckets. The chance
	// grows with the rows of a transaction times the rows in flight, so several drivers use smaller transactions.
	maxRidersPerInsert, minRidersPerInsert = 25, 5
	loadSessionsPerRegion                  = 24
	// The size of a round bounds how far the foreign copies fall behind: a region never applies backpressure to
	// another, so the loader waits for all regions between rounds. A cluster with more drivers gets larger rounds.
	minRidersPerRound, ridersPerRoundAndDriver = 50_000, 6_000
)

// Load creates the schema and inserts about riderCount riders with their accounts, drivers and trips. It resumes an
// interrupted load. If the database already has a dataset, that dataset's size applies instead of riderCount.
// With several drivers each inserts its share, and driver 0 creates the schema.
func Load(ctx context.Context, unchecked Target, riderCount int64) error {
	target, err := unchecked.normalize()
	if err != nil {
		return err
	}
	if riderCount < 1 {
		return fmt.Errorf("rider count %d must be positive", riderCount)
	}
	status, token, err := initializeSchema(ctx, target, riderCount)
	if err != nil {
		return err
	}
	if !slices.Contains(status.isComplete, false) {
		target.printProgress("load: using the %d riders that the database already holds", status.data.countRiders())
		return nil
	}
	if len(status.isComplete) != target.DriverCount {
		return fmt.Errorf("the incomplete load started with driver count %d and cannot resume with driver count %d",
			len(status.isComplete), target.DriverCount)
	}
	if status.isComplete[target.DriverIndex] {
		return nil
	}
	if err := loadHomes(ctx, target, status.data, token); err != nil {
		return err
	}
	s := newSession(target, 0, 0, token)
	defer s.close()
	_, err = s.query(ctx, "UPDATE global.workload_loads SET is_complete = true WHERE loader_index = $1", int64(target.DriverIndex))
	return err
}

// initializeSchema returns the load's status and a token that covers the schema.
func initializeSchema(ctx context.Context, target *Target, riderCount int64) (*loadStatus, string, error) {
	s := newSession(target, 0, 0, "")
	defer s.close()
	for {
		status, err := readLoadStatus(ctx, s)
		switch {
		case err != nil:
		case status != nil:
			token, err := s.readTokenAfter(ctx, "SELECT count(*) FROM global.workload_loads")
			return status, token, err
		case target.DriverIndex == 0:
			err = createSchema(ctx, s, riderCount)
		default:
			target.printProgress("load: waiting for driver 0 to create the schema")
			clock.SleepUnlessDone(ctx, time.Second)
			err = context.Cause(ctx)
		}
		if err != nil {
			return nil, "", err
		}
	}
}

// createSchema runs atomic steps and skips those that an earlier attempt committed. The last step publishes the load.
func createSchema(ctx context.Context, s *session, riderCount int64) error {
	s.target.printProgress("load: creating the schema")
	if err := executeSchemaScripts(ctx, s, RidesSQL, loadTableSQL); err != nil {
		return err
	}
	var loads [][]any
	for i := range s.target.DriverCount {
		loads = append(loads, []any{int64(i), s.target.joinRegionNames(), riderCount, false})
	}
	if err := insertRows(ctx, s, "global.fare_rules", listFareRules()); err != nil {
		return err
	}
	return insertRows(ctx, s, "global.workload_loads", loads)
}

func listFareRules() (rows [][]any) {
	for i, product := range products {
		rows = append(rows, []any{product, int64(250 + 50*i), int64(100 + 20*i)})
	}
	return rows
}

// insertRows inserts rows in one transaction. The division of the dataset into transactions is deterministic,
// so a duplicate key means that an earlier attempt committed all these rows. Run checks the row counts.
func insertRows(ctx context.Context, s *session, table string, rows [][]any) error {
	if len(rows) == 0 {
		return nil
	}
	sql, arguments := formatInsert(table, rows)
	_, err := s.query(ctx, sql, arguments...)
	if hasCode(err, sqlerr.UniqueViolation) {
		return nil
	}
	return err
}

func formatInsert(table string, rows [][]any) (string, []any) {
	sql := []byte("INSERT INTO " + table + " VALUES ")
	arguments := make([]any, 0, len(rows)*len(rows[0]))
	for _, row := range rows {
		sql = append(sql, '(')
		for _, field := range row {
			arguments = append(arguments, field)
			sql = append(strconv.AppendInt(append(sql, '$'), int64(len(arguments)), 10), ',')
		}
		sql = append(sql[:len(sql)-1], "),"...)
	}
	return strings.TrimSuffix(string(sql), ","), arguments
}

func loadHomes(ctx context.Context, target *Target, data dataset, token string) error {
	start, total := time.Now(), data.countRiders()
	ridersPerRound := max(minRidersPerRound, ridersPerRoundAndDriver*int64(target.DriverCount))
	ridersPerInsert := max(minRidersPerInsert, maxRidersPerInsert/target.DriverCount)
	roundCount := (total + ridersPerRound - 1) / ridersPerRound
	target.printProgress("load: inserting %d riders and %d trips", total, total*loadedTripsPerRider)
	for round := range roundCount {
		group, groupContext := errgroup.WithContext(ctx)
		for _, home := range data {
			var tasks []sessionTask
			if round == 0 {
				// Every driver inserts these, because waitForReplay needs the cities.
				tasks = append(tasks, func(ctx context.Context, s *session) error {
					return runInsertions(ctx, s, home.listSharedInsertions())
				})
			}
			blockCount := home.countBlocks()
			for block := blockCount * round / roundCount; block < blockCount*(round+1)/roundCount; block++ {
				if int(block)%target.DriverCount == target.DriverIndex {
					tasks = append(tasks, func(ctx context.Context, s *session) error {
						return runInsertions(ctx, s, home.listBlockInsertions(block, loadedTripsPerRider, ridersPerInsert))
					})
				}
			}
			group.Go(func() error { return runTasks(groupContext, target, home.index, loadSessionsPerRegion, token, tasks) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
		if _, err := waitForReplay(ctx, target); err != nil {
			return err
		}
		target.printProgress("load: %3d%% of %d riders in %.0f s", 100*(round+1)/roundCount, total, time.Since(start).Seconds())
	}
	if !target.IsPostgres {
		return nil
	}
	s := newSession(target, 0, 0, "")
	defer s.close()
	return s.executeScript(ctx, "ANALYZE")
}

// insertion is the rows of one transaction of the load.
type insertion struct {
	table string
	rows  [][]any
}

func runInsertions(ctx context.Context, s *session, insertions []insertion) error {
	for _, next := range insertions {
		if err := insertRows(ctx, s, next.table, next.rows); err != nil {
			return err
		}
	}
	return nil
}

func (h homeDataset) countBlocks() int64 { return (h.riderCount + ridersPerBlock - 1) / ridersPerBlock }

func (h homeDataset) listSharedInsertions() []insertion {
	var cities, ledgers [][]any
	for id := int64(1); id <= cityCount; id++ {
		cities = append(cities, []any{h.name, id, int64(100)})
		ledgers = append(ledgers, []any{h.name, id, h.countLoadedTrips(id), int64(0)})
	}
	return []insertion{{"cities", cities}, {"city_ledgers", ledgers}, h.buildAccountInsertion(h.riderCount+1, h.countAccounts())}
}

func (h homeDataset) buildAccountInsertion(firstID, lastID int64) insertion {
	var accounts [][]any
	for id := firstID; id <= lastID; id++ {
		accounts = append(accounts, []any{h.name, id, h.getLoadedBalance(id)})
	}
	return insertion{"accounts", accounts}
}

func (h homeDataset) listBlockInsertions(block int64, tripsPerRider, ridersPerInsert int) []insertion {
	firstID, lastID := block*ridersPerBlock+1, min((block+1)*ridersPerBlock, h.riderCount)
	canaries := canarySource(rand.Uint64())
	requestedAt := time.Now().Add(-24 * time.Hour)
	var riders, drivers, trips [][]any
	for id := firstID; id <= lastID; id++ {
		riders = append(riders, []any{h.name, id, canaries.generateText(h.name), canaries.generateText(h.name),
			canaries.generateText(h.name), h.getPayingAccount(id)})
		if id%ridersPerDriver == 0 {
			driverID := id / ridersPerDriver
			cityID := int64(cityDistribution.selectIndex(h.hashAttribute(driverID, attributeCity)) + 1)
			drivers = append(drivers, []any{h.name, driverID, canaries.generateText(h.name), canaries.generateCoordinate(),
				canaries.generateCoordinate(), cityID, (driverID-1)%h.countCells() + 1, true, int64(0)})
		}
		for i := range tripsPerRider {
			tripID := getLoadedTripID(id, i)
			trips = append(trips, []any{h.name, id, tripID, h.name, tripID%h.countDrivers() + 1, getLoadedTripCity(id),
				tripCompleted.String(), int64(loadedFareCents), requestedAt.Add(time.Duration(i) * time.Hour),
				canaries.generateCoordinate(), canaries.generateCoordinate(), canaries.generateText(h.name)})
		}
	}

	insertions := []insertion{h.buildAccountInsertion(firstID, lastID), {"drivers", drivers}}
	for rows := range slices.Chunk(riders, ridersPerInsert) {
		insertions = append(insertions, insertion{"riders (home, id, name, phone, card_token, account_id)", rows})
	}
	for rows := range slices.Chunk(trips, rowsPerInsert) {
		insertions = append(insertions, insertion{"trips", rows})
	}
	return insertions
}
