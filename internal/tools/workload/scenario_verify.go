package workload

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

// trackedCounter is a set of integers whose every change the generator knows.
type trackedCounter struct {
	name string
	// sql returns an ID and a value in each row. Its parameter is a home.
	sql string
	// isConserved is set if no transaction changes the sum over all homes.
	isConserved bool
}

type counterKey struct {
	counter *trackedCounter
	home    int
	id      int64
}

// equality is an invariant: its two queries, of the form of trackedCounter.sql, agree. A missing ID has the value 0.
type equality struct{ name, leftSQL, rightSQL string }

// valuesByID is the result of a query of the form of trackedCounter.sql.
type valuesByID map[int64]int64

// homeQuery identifies one result of scenarioRun.readQueries.
type homeQuery struct {
	sql  string
	home int
}

// readQueries runs each query for each home, at a gateway of one region.
func (r *scenarioRun) readQueries(ctx context.Context, regionIndex int, token string, queries []string) (map[homeQuery]valuesByID, error) {
	results := map[homeQuery]valuesByID{}
	var tasks []sessionTask
	for _, home := range r.data {
		for _, sql := range slices.Compact(slices.Sorted(slices.Values(queries))) {
			values := valuesByID{}
			results[homeQuery{sql, home.index}] = values
			tasks = append(tasks, func(ctx context.Context, s *session) error {
				rows, err := s.query(ctx, sql, home.name)
				for _, row := range rows {
					values[row.getInt(0)] = row.getInt(1)
				}
				return err
			})
		}
	}
	return results, runTasks(ctx, r.target, regionIndex, len(r.target.Regions[regionIndex].GatewayURLs), token, tasks)
}

func (r *scenarioRun) listCounterQueries() (queries []string) {
	for _, counter := range r.counters {
		queries = append(queries, counter.sql)
	}
	return queries
}

func (r *scenarioRun) readOpeningCounters(ctx context.Context, token string) (err error) {
	if r.opening, err = r.readQueries(ctx, 0, token, r.listCounterQueries()); err != nil {
		return err
	}
	r.expected = map[counterKey]interval{}
	r.visitCounters(r.opening, func(key counterKey, value int64) { r.expected[key] = newExactInterval(value) })
	return nil
}

func (r *scenarioRun) visitCounters(results map[homeQuery]valuesByID, visit func(counterKey, int64)) {
	for _, counter := range r.counters {
		for _, home := range r.data {
			for id, value := range results[homeQuery{counter.sql, home.index}] {
				visit(counterKey{counter, home.index, id}, value)
			}
		}
	}
}

// verifyInvariants checks the first region's copy, and that every other region's is equal to it.
func (r *scenarioRun) verifyInvariants(ctx context.Context) (*Verification, error) {
	if err := waitForUnknownOutcomes(ctx, r.target, []*History{{LastUnknownAt: r.lastUnknownAt}}); err != nil {
		return nil, err
	}
	r.target.printProgress("verify: reading all homes in each of %d regions", len(r.data))
	token, err := scenarioBarrier.waitForReplay(ctx, r.target)
	if err != nil {
		return nil, err
	}
	queries := append(r.listCounterQueries(), r.checksumQueries...)
	for _, e := range r.equalities {
		queries = append(queries, e.leftSQL, e.rightSQL)
	}
	copies := make([]map[homeQuery]valuesByID, len(r.data))
	group, groupContext := errgroup.WithContext(ctx)
	for i := range copies {
		group.Go(func() (err error) {
			copies[i], err = r.readQueries(groupContext, i, token, queries)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}

	verification := &Verification{}
	addInvariant := func(name string, violations findings) {
		verification.Invariants = append(verification.Invariants, Invariant{Name: name, ViolationCount: violations.Count, Examples: violations.Examples})
	}
	for _, counter := range r.counters {
		if counter.isConserved {
			addInvariant("conserved_"+counter.name, r.checkConservation(counter, copies[0]))
		}
	}
	for _, e := range r.equalities {
		addInvariant(e.name, r.checkEquality(e, copies[0]))
	}
	if r.checkRows != nil {
		name, violations, err := r.checkRows(ctx, token)
		if err != nil {
			return nil, err
		}
		addInvariant(name, violations)
	}
	addInvariant(InvariantWrites, r.checkCounters(copies[0]))
	addInvariant(InvariantReplicas, r.checkCopies(copies))
	addInvariant(InvariantAnswers, r.wrongAnswers)
	addInvariant(InvariantErrors, r.unexpectedErrors)
	verification.InvariantsHold = len(verification.ListViolated()) == 0
	return verification, nil
}

func (r *scenarioRun) checkConservation(counter *trackedCounter, results map[homeQuery]valuesByID) (violations findings) {
	sumValues := func(results map[homeQuery]valuesByID) (sum int64) {
		r.visitCounters(results, func(key counterKey, value int64) {
			if key.counter == counter {
				sum += value
			}
		})
		return sum
	}
	if opening, closing := sumValues(r.opening), sumValues(results); opening != closing {
		violations.add("the sum of %s is %d, expected %d", counter.name, closing, opening)
	}
	return violations
}

func (r *scenarioRun) checkEquality(e equality, results map[homeQuery]valuesByID) (violations findings) {
	for _, home := range r.data {
		left, right := results[homeQuery{e.leftSQL, home.index}], results[homeQuery{e.rightSQL, home.index}]
		union := maps.Clone(left)
		maps.Copy(union, right)
		for id := range union {
			if left[id] != right[id] {
				violations.add("%s/%d has %d and %d, expected equal values", home.name, id, left[id], right[id])
			}
		}
	}
	return violations
}

func (r *scenarioRun) checkCounters(results map[homeQuery]valuesByID) (violations findings) {
	for key, expected := range r.expected {
		if value, exists := results[homeQuery{key.counter.sql, key.home}][key.id]; !exists {
			violations.add("%s of %s/%d is missing", key.counter.name, r.data[key.home].name, key.id)
		} else if !expected.contains(value) {
			violations.add("%s of %s/%d is %d, expected %v", key.counter.name, r.data[key.home].name, key.id, value, expected)
		}
	}
	return violations
}

func (r *scenarioRun) checkCopies(copies []map[homeQuery]valuesByID) (violations findings) {
	for i, results := range copies {
		for query, values := range results {
			if !maps.Equal(values, copies[0][query]) {
				violations.add("regions %s and %s differ on home %s in %q", r.data[i].name, r.data[0].name, r.data[query.home].name, query.sql)
			}
		}
	}
	return violations
}
