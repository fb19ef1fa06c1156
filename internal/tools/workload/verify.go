package workload

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"

	"golang.org/x/sync/errgroup"
)

// settleTime is how long after an unknown outcome Verify assumes that the write has committed or never will.
// It is Domicile's default statement_timeout; PostgreSQL decides at once.
const (
	settleTime         = 10 * time.Second
	postgresSettleTime = time.Second
)

// The names of the invariants.
const (
	// InvariantMoney is: balances + earnings + fees = opening money + top-ups + card charges.
	InvariantMoney = "money"
	// InvariantDrivers is: a driver is unavailable exactly when one unfinished trip names it.
	InvariantDrivers = "driver_availability"
	// InvariantRiders is: a rider's active_trip is its one unfinished trip.
	InvariantRiders = "active_trips"
	// InvariantLedgers is: the ledgers' trip_count sums to the completed trips.
	InvariantLedgers = "ledger_trip_count"
	// InvariantLoadedRows is: the tables of fixed size hold exactly the loaded rows, and no loaded trip is missing.
	InvariantLoadedRows = "loaded_rows"
	// InvariantWrites is: every acknowledged write is present, and no refused write is.
	InvariantWrites = "acknowledged_writes"
	// InvariantErasures is: no personal value written before an acknowledged erasure remains in the rider's trips and charges.
	InvariantErasures = "erasures"
	// InvariantReplicas is: all regions hold equal shared columns.
	InvariantReplicas = "equal_regions"
	// InvariantAnswers is: no reply during the run was impossible.
	InvariantAnswers = "plausible_answers"
	// InvariantErrors is: every error during the run was a conflict, a refusal or an unknown outcome.
	InvariantErrors = "no_unexpected_errors"
)

var (
	stateInvariants   = []string{InvariantDrivers, InvariantRiders, InvariantLedgers, InvariantLoadedRows, InvariantReplicas}
	historyInvariants = []string{InvariantMoney, InvariantWrites, InvariantErasures, InvariantAnswers, InvariantErrors}
)

// Verification is the result of Verify.
type Verification struct {
	InvariantsHold bool        `json:"invariants_hold"`
	Invariants     []Invariant `json:"invariants"`
}

// Invariant is the result of one check over all regions.
type Invariant struct {
	Name           string `json:"name"`
	ViolationCount int64  `json:"violations"`
	// IsSkipped is true if the check needs a history and Verify had none.
	IsSkipped bool     `json:"skipped,omitempty"`
	Examples  []string `json:"examples,omitempty"`
}

// ListViolated returns the names of the invariants that do not hold.
func (v *Verification) ListViolated() (names []string) {
	for _, invariant := range v.Invariants {
		if invariant.ViolationCount > 0 {
			names = append(names, invariant.Name)
		}
	}
	return names
}

// findingsByInvariant is keyed by the invariant's name.
type findingsByInvariant map[string]*findings

func newFindingsByInvariant() findingsByInvariant {
	all := findingsByInvariant{}
	for _, name := range slices.Concat(stateInvariants, historyInvariants) {
		all[name] = &findings{}
	}
	return all
}

// regionResult is what verifyRegion keeps of one region's copy.
type regionResult struct {
	findings  findingsByInvariant
	fareRules []fareRule
	// summaries is indexed by home, then by table.
	summaries []map[string]tableSummary
}

// Verify checks the invariants on every region's copy of the data, through that region's gateways. Nothing else may
// be writing. histories has the History of every driver of every run from the last one with an opening state on,
// or since the load. It is empty to check the state alone.
// A violated invariant is part of the result; the error reports that the check could not be made.
func Verify(ctx context.Context, unchecked Target, histories ...*History) (*Verification, error) {
	target, err := unchecked.normalize()
	if err != nil {
		return nil, err
	}
	data, err := readDataset(ctx, target)
	if err != nil {
		return nil, err
	}
	model, err := newRunModel(target, data, histories)
	if err != nil {
		return nil, err
	}
	if err := waitForUnknownOutcomes(ctx, target, histories); err != nil {
		return nil, err
	}
	target.printProgress("verify: reading %d riders and their trips in each of %d regions", data.countRiders(), len(data))
	token, err := waitForReplay(ctx, target)
	if err != nil {
		return nil, err
	}
	results := make([]regionResult, len(data))
	group, groupContext := errgroup.WithContext(ctx)
	for i := range results {
		group.Go(func() (err error) {
			results[i], err = verifyRegion(groupContext, target, i, token, data, model)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return combineResults(data, results, histories), nil
}

func waitForUnknownOutcomes(ctx context.Context, target *Target, histories []*History) error {
	duration := settleTime
	if target.IsPostgres {
		duration = postgresSettleTime
	}
	for _, history := range histories {
		if wait := min(duration, time.Until(history.LastUnknownAt.Add(duration))); wait > 0 {
			target.printProgress("verify: waiting %.1f s for the writes with an unknown outcome", wait.Seconds())
			if !clock.SleepUnlessDone(ctx, wait) {
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// verifyRegion checks one region's copy of all homes, and the personal values of its own. model may be nil.
func verifyRegion(ctx context.Context, target *Target, regionIndex int, token string, data dataset, model *runModel) (regionResult, error) {
	firstTripID := int64(math.MaxInt64)
	if model != nil {
		firstTripID = model.findFirstTripID()
	}
	states, err := readHomeStates(ctx, target, regionIndex, token, data, firstTripID)
	if err != nil {
		return regionResult{}, err
	}
	s := newSession(target, regionIndex, 0, token)
	defer s.close()
	result := regionResult{findings: newFindingsByInvariant()}
	if result.fareRules, err = readFareRules(ctx, s); err != nil {
		return regionResult{}, err
	}
	for _, state := range states {
		result.summaries = append(result.summaries, state.summaries)
	}
	checkState(data, states, result.findings)
	if model == nil {
		return result, nil
	}
	model.checkMoney(states, result.findings[InvariantMoney])
	model.checkSharedWrites(states, result.fareRules, result.findings[InvariantWrites])
	return result, model.checkPersonalValues(ctx, target, token, data[regionIndex], result.findings)
}

func combineResults(data dataset, results []regionResult, histories []*History) *Verification {
	all := newFindingsByInvariant()
	for i, result := range results {
		for name, regionFindings := range result.findings {
			for j, example := range regionFindings.Examples {
				regionFindings.Examples[j] = fmt.Sprintf("in region %s: %s", data[i].name, example)
			}
			all[name].merge(*regionFindings)
		}
	}
	checkReplicas(data, results, all[InvariantReplicas])
	for _, history := range histories {
		all[InvariantAnswers].merge(history.WrongAnswers)
		all[InvariantErrors].merge(history.UnexpectedErrors)
	}
	verification := &Verification{}
	for _, name := range slices.Concat(stateInvariants, historyInvariants) {
		verification.Invariants = append(verification.Invariants, Invariant{Name: name, ViolationCount: all[name].Count,
			Examples: all[name].Examples, IsSkipped: len(histories) == 0 && slices.Contains(historyInvariants, name)})
	}
	verification.InvariantsHold = len(verification.ListViolated()) == 0
	return verification
}
