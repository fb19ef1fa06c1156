package workload

import (
	"cmp"
	"context"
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

// Verify checks the invariants on every region's copy of the data, through that region's gateways. Nothing else may
// be writing. histories has the History of every driver of every run from the last one with an opening state on,
// or since the load. It is empty to check the state alone.
// A violated invariant is part of the result; the error reports that the check could not be made.
func Verify(ctx context.Context, unchecked Target, histories ...*History) (*Verification, error) {
	unchecked.DriverRegion = ""
	results, err := VerifyCopies(ctx, unchecked, histories...)
	if err != nil {
		return nil, err
	}
	return CombineCopyResults(results)
}

// VerifyCopies is the part of Verify that reads the database. With a DriverRegion it reads only that region's copy, so that
// each region can be checked by a machine of its own.
func VerifyCopies(ctx context.Context, unchecked Target, histories ...*History) ([]*CopyResult, error) {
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
	target.printProgress("verify: reading %d riders and their trips in %s", data.countRiders(), cmp.Or(target.DriverRegion, "each region"))
	token, err := waitForReplay(ctx, target)
	if err != nil {
		return nil, err
	}
	var results []*CopyResult
	group, groupContext := errgroup.WithContext(ctx)
	for index := range data {
		if target.isDriven(index) {
			result := newCopyResult(target, index, histories)
			results = append(results, result)
			group.Go(func() error { return result.checkCopy(groupContext, target, token, data, model) })
		}
	}
	return results, group.Wait()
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
