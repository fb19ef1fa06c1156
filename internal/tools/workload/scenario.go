package workload

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
)

const (
	maxScenarioSize = 10_000_000
	maxZipfExponent = 4
)

// scenario is a workload other than the reference one. Its data consists of equal units, which load independently.
type scenario struct {
	schema string
	// unitName is what ScenarioOptions.Size counts. unitSize of them make one unit.
	unitName              string
	defaultSize, unitSize int64
	// defaultZipfExponent is nil if the scenario takes no ScenarioOptions.ZipfExponent.
	defaultZipfExponent *float64
	// loadGlobalRows is optional. It and loadUnit must be idempotent, also after a run.
	loadGlobalRows func(ctx context.Context, s *session) error
	loadUnit       func(ctx context.Context, s *session, home string, unit int64) error
	// fillTraffic sets the rates, statements and sources of run.traffic.
	fillTraffic func(run *scenarioRun)
	counters    []*trackedCounter
	equalities  []equality
	// checksumQueries have the form of trackedCounter.sql, and are only compared between the regions.
	checksumQueries []string
	// ledger is nil unless the scenario is a ledger workload.
	ledger *ledgerVariant
}

var scenarios = map[string]*scenario{
	"auction":          newAuctionScenario(),
	"fulfillment":      newFulfillmentScenario(),
	"hot-account":      newWalletScenario(fillHotAccountTraffic, nil),
	"transfers":        newWalletScenario(fillTransferTraffic, new(0.0)),
	"tpcc":             newOrderEntryScenario(false),
	"tpcc-interactive": newOrderEntryScenario(true),

	"ledger":          newLedgerScenario(ledgerVariant{Prefix: "ledger", Numbering: "account", OpeningCents: regularLedgerCents}),
	"ledger-fee":      newLedgerScenario(ledgerVariant{Prefix: "ledger_fee", Numbering: "account", OpeningCents: regularLedgerCents, HasFee: true}),
	"ledger-declines": newLedgerScenario(ledgerVariant{Prefix: "ledger_declines", Numbering: "account", OpeningCents: lowLedgerCents}),
	"ledger-resends":  newLedgerScenario(ledgerVariant{Prefix: "ledger_resends", Numbering: "account", OpeningCents: regularLedgerCents, HasResends: true}),
	"ledger-upsert":   newLedgerScenario(ledgerVariant{Prefix: "ledger_upsert", Numbering: "upsert", OpeningCents: regularLedgerCents}),
	"ledger-counter":  newLedgerScenario(ledgerVariant{Prefix: "ledger_counter", Numbering: "counter", OpeningCents: regularLedgerCents}),
	"ledger-max":      newLedgerScenario(ledgerVariant{Prefix: "ledger_max", Numbering: "max", OpeningCents: regularLedgerCents}),
}

// ListScenarios returns the values of ScenarioOptions.Name.
func ListScenarios() []string { return slices.Sorted(maps.Keys(scenarios)) }

// GetDefaultZipfExponent returns the usual ScenarioOptions.ZipfExponent of a scenario, or 0 if it takes none.
func GetDefaultZipfExponent(name string) float64 {
	if s := scenarios[name]; s != nil && s.defaultZipfExponent != nil {
		return *s.defaultZipfExponent
	}
	return 0
}

// ScenarioOptions selects a workload other than the reference one.
type ScenarioOptions struct {
	Name string
	// Size is the number of wallets, accounts, warehouses, lots or depots in each region. 0 selects the scenario's default.
	Size int64
	// ZipfExponent is the skew of the wallets in the scenario transfers, and of the accounts of a ledger. 0 is uniform.
	ZipfExponent float64
}

// Validate reports the first option that is out of range.
func (o ScenarioOptions) Validate() error {
	switch {
	case scenarios[o.Name] == nil:
		return fmt.Errorf("workload %q is not one of rides, %s", o.Name, strings.Join(ListScenarios(), ", "))
	case o.Size < 0 || o.Size > maxScenarioSize || o.Size%scenarios[o.Name].unitSize != 0:
		return fmt.Errorf("size %d must be a multiple of %d, between 0 and %d", o.Size, scenarios[o.Name].unitSize, maxScenarioSize)
	case !(o.ZipfExponent >= 0 && o.ZipfExponent <= maxZipfExponent):
		return fmt.Errorf("the Zipf exponent %v must be between 0 and %d", o.ZipfExponent, maxZipfExponent)
	case o.ZipfExponent != 0 && scenarios[o.Name].defaultZipfExponent == nil:
		return fmt.Errorf("workload %s takes no Zipf exponent", o.Name)
	}
	return nil
}

const barrierTableSQL = "CREATE TABLE workload_barriers (home region, id bigint, write_count bigint NOT NULL, PRIMARY KEY (home, id))"

var scenarioBarrier = replayBarrier{
	writeFormats: []string{"INSERT INTO workload_barriers VALUES ('{home}', 1, 1) " +
		"ON CONFLICT (home, id) DO UPDATE SET write_count = workload_barriers.write_count + 1"},
	readSQL: "SELECT count(*) FROM workload_barriers WHERE home = $1",
}

// scenarioRun holds the state of one RunScenario. The selector belongs to the one source of the traffic.
type scenarioRun struct {
	*scenario
	*selector
	ScenarioOptions
	options RunOptions
	traffic traffic
	// checkRows, if fillTraffic sets it, checks one more invariant on a snapshot that covers token.
	checkRows func(ctx context.Context, token string) (name string, violations findings, err error)

	mutex   sync.Mutex
	opening map[homeQuery]valuesByID
	// expected starts as the opening value of each counter, and follows the outcomes of the operations.
	expected                       map[counterKey]interval
	lastUnknownAt                  time.Time
	wrongAnswers, unexpectedErrors findings
	paymentCounts                  map[string]int64
}

// RunScenario loads what the database lacks of a scenario, drives it open-loop and checks its invariants. It returns
// the measurements of a finished run also if the check fails with an error. Nothing else may write the scenario's tables.
func RunScenario(ctx context.Context, unchecked Target, selected ScenarioOptions, options RunOptions) (report Report, err error) {
	target, err := unchecked.normalize()
	if err != nil {
		return report, err
	}
	if err := cmp.Or(selected.Validate(), options.Validate()); err != nil {
		return report, err
	}
	if target.DriverCount > 1 || target.DriverRegion != "" {
		return report, fmt.Errorf("workload %s takes one driver for all regions", selected.Name)
	}
	var homes dataset
	for i, region := range target.Regions {
		homes = append(homes, homeDataset{index: i, name: region.Name})
	}
	r := &scenarioRun{scenario: scenarios[selected.Name], selector: newSelector(target, homes, options.Seed, 0), ScenarioOptions: selected, options: options}
	r.Size = cmp.Or(r.Size, r.defaultSize)
	if err := r.loadData(ctx); err != nil {
		return report, fmt.Errorf("load: %w", err)
	}
	if err := r.prepareTraffic(ctx); err != nil {
		return report, fmt.Errorf("run: %w", err)
	}
	results, err := driveTraffic(ctx, target, options, &r.traffic)
	if err != nil {
		return report, fmt.Errorf("run: %w", err)
	}
	report.Measurements = results.summarize(1)
	report.Workload, report.Mix = fmt.Sprintf("%s with %d %s a region", r.Name, r.Size, r.unitName), ""
	report.PaymentCounts = r.paymentCounts
	if r.ZipfExponent > 0 {
		report.Workload += fmt.Sprintf(", Zipf(%g)", r.ZipfExponent)
	}
	if report.Verification, err = r.verifyInvariants(ctx); err != nil {
		return report, fmt.Errorf("verify: %w", err)
	}
	return report, nil
}

func (r *scenarioRun) loadData(ctx context.Context) error {
	r.target.printProgress("load: inserting %d %s in each region", r.Size, r.unitName)
	s := newSession(r.target, 0, 0, "")
	defer s.close()
	if err := executeSchemaScripts(ctx, s, barrierTableSQL, r.schema); err != nil {
		return err
	}
	if r.loadGlobalRows != nil {
		if err := r.loadGlobalRows(ctx, s); err != nil {
			return err
		}
	}
	token, err := s.readTokenAfter(ctx, "SELECT 1")
	if err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	for _, home := range r.data {
		var tasks []sessionTask
		for unit := range r.Size / r.unitSize {
			tasks = append(tasks, func(ctx context.Context, s *session) error { return r.loadUnit(ctx, s, home.name, unit) })
		}
		group.Go(func() error { return runTasks(groupContext, r.target, home.index, loadSessionsPerRegion, token, tasks) })
	}
	if err := group.Wait(); err != nil || !r.target.IsPostgres {
		return err
	}
	return s.executeScript(ctx, "ANALYZE")
}

// executeSchemaScripts runs each script as one transaction, and skips those that an earlier attempt committed.
func executeSchemaScripts(ctx context.Context, s *session, scripts ...string) error {
	if s.target.IsPostgres {
		scripts = slices.Insert(scripts, 0, PostgresShimSQL)
	}
	for _, script := range scripts {
		if err := s.executeScript(ctx, script); err != nil && !hasCode(err, sqlerr.DuplicateTable, sqlerr.DuplicateObject) {
			return err
		}
	}
	return nil
}

func (r *scenarioRun) prepareTraffic(ctx context.Context) error {
	token, err := scenarioBarrier.waitForReplay(ctx, r.target)
	if err != nil {
		return err
	}
	if err := r.readOpeningCounters(ctx, token); err != nil {
		return err
	}
	r.traffic = traffic{token: token, rates: make([][classCount]float64, len(r.data)), reportError: func(op *operation, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.unexpectedErrors.add("%s at region %s: %v", op.statement.name, r.data[op.region].name, err)
	}}
	r.fillTraffic(r)
	return nil
}

// getCrossBorderFraction returns 0 for a single region.
func (r *scenarioRun) getCrossBorderFraction() float64 {
	return min(1, float64(len(r.data)-1)) * r.options.CrossBorderPercent / 100
}

// addWriteRate sizes the pools of home for rate writes a second.
func (r *scenarioRun) addWriteRate(home int, rate float64, statements ...*statement) {
	r.traffic.rates[home][classLocal], r.traffic.rates[home][classCrossBorder] = rate, rate*r.getCrossBorderFraction()
	r.traffic.statements[classLocal], r.traffic.statements[classCrossBorder] = statements, statements
}

// fillMixedTraffic makes generate the source of all operations, with readsPerWrite local reads for each write.
func (r *scenarioRun) fillMixedTraffic(readsPerWrite float64, generate func() *operation, writes []*statement, reads ...*statement) {
	for home, share := range r.target.computeShares() {
		r.addWriteRate(home, r.options.Rate*share, writes...)
		r.traffic.rates[home][classLocalRead] = r.options.Rate * share * readsPerWrite
	}
	r.traffic.statements[classLocalRead] = reads
	r.traffic.isLocalBehindCrossBorder = r.getCrossBorderFraction() > 0
	r.traffic.sources = []operationSource{{rate: r.options.Rate * (1 + readsPerWrite), generate: generate}}
}

// counterChange is the effect of an operation on one counter.
type counterChange struct {
	key    counterKey
	amount int64
}

// newTransaction returns an operation at the gateway of home whose farthest home is counterpart. finish is called with the mutex held.
func (r *scenarioRun) newTransaction(s *statement, home, counterpart homeDataset, arguments []any, finish func(status, result) bool) *operation {
	op := &operation{statement: s, arguments: arguments, region: home.index, class: classLocal, roundTrip: r.getRoundTrip(home, counterpart)}
	if home.index != counterpart.index {
		op.class, op.otherRegion = classCrossBorder, counterpart.index
	}
	op.finish = func(outcome status, reply result) bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if outcome == statusUnknown {
			r.lastUnknownAt = time.Now()
		}
		return finish(outcome, reply)
	}
	return op
}

// recordChanges requires the mutex.
func (r *scenarioRun) recordChanges(changes []counterChange, outcome status) {
	for _, change := range changes {
		r.expected[change.key] = r.expected[change.key].add(newOutcomeInterval(change.amount, outcome))
	}
}

// newWrite returns a transaction whose statement returns a positive integer if it has made changes, and 0 if it has changed nothing.
func (r *scenarioRun) newWrite(s *statement, home, counterpart homeDataset, changes []counterChange, arguments ...any) *operation {
	return r.newTransaction(s, home, counterpart, arguments, func(outcome status, reply result) bool {
		switch {
		case outcome != statusCommitted:
		case len(reply.rows) != 1 || reply.rows[0].isNull(0) || reply.rows[0].getInt(0) < 0:
			r.wrongAnswers.add("%s%v at region %s returned an impossible result", s.name, arguments, home.name)
		case reply.rows[0].getInt(0) == 0:
			return false
		}
		r.recordChanges(changes, outcome)
		return true
	})
}

// newRead returns a read of home at its own gateway.
func (r *scenarioRun) newRead(s *statement, home homeDataset, isPlausible func([]resultRow) bool, arguments ...any) *operation {
	return &operation{statement: s, arguments: arguments, region: home.index, class: classLocalRead, finish: func(outcome status, reply result) bool {
		if outcome == statusCommitted && !isPlausible(reply.rows) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.wrongAnswers.add("%s%v at region %s returned an impossible result of %d rows", s.name, arguments, home.name, len(reply.rows))
		}
		return true
	}}
}
